# A sort that expiry ended

**Found by** a model-run outside test of the clients. A [sort in passes](sorts-that-could-not-be-cut.md) of a table whose oldest rows were expiring failed every time with "rows changed".

**Cause.** Each pass checks a digest of the rows given so far, and cannot tell an expired row from one that a correction has moved.

**Fix.** `ExpiringRows` reads the rows that expire within the next hour once, and holds them for all passes. If they exceed an eighth of the query's memory, it halves that time.
On a cluster of 3 GB, with 1.2 million rows of which 200 expired each second, two such sorts failed before. Now both gave every live row once, in order.

**Tests.** `LimitsTest.aSortInPassesOutlastsAnExpiry`. Its earlier form removed the newest row, which no TTL does.

| Rejected | Why |
|---|---|
| Leaving the oldest rows out | A wrong answer |
| Leaving them out of the digest | A corrected one could come twice |
| Holding the oldest rows of any table with a TTL | It took memory and changed the order of ties where nothing was about to expire |

**Cost.** Up to twelve small scans before the first pass, and that eighth of the memory.

**Left.** If more rows expire during the sort than it holds, it still ends with the error: `aSortInPassesOutlastsTheExpiryOfManyRows` is expected to fail.
Outlasting that, or a correction, needs a snapshot across scans or files on the gateway, and Tallow has neither.
