# Sorts that could not be cut

**Found by** a model-run outside test of SQL, and by a review of a test whose 4,000 rows had been cut to 320. Sorts by the time or by tags were refused for
memory when many rows tied, when a field was the next key, and with `FETCH ... WITH TIES`.

**Cause.** `SortParts` cuts only by keys that no write changes, and gave up when those ran out. `WITH TIES` was a window over the whole table.

**Fix.** `WITH TIES` is planned as a sort and a limit that goes on while rows tie. A part that cannot be cut goes to `SortPasses`, which reads it
once for each stretch of the order that fits in memory, and streams the rows that tie.

| Option | Verdict |
|---|---|
| Cut by ranges of the field | A correction between two scans would silently repeat or drop a row |
| Spill to files | Gateways would need disk space, and limits on it for each tenant |
| Passes that check a digest of the rows given so far | Chosen |

**Test.** `LimitsTest`, with its 4,000 rows restored.

**Cost.** The passes grow with the rows, so the time grows with their square. On a busy machine and a 4 GB cluster, two million rows of 8 columns took 47 s by a
tag of two values and a field, and 7 s by the tag alone. Passes begin at half of a query's memory, so some sorts that just fitted are now slower.

**Left.** A write that changes the stretch already given ends the query with an error. Rows later than the newest at the start are left out, so live writes seldom do.
`aSortInPassesOutlastsACorrection` is expected to fail.

[Rows that expire](a-sort-that-expiry-ended.md) between two passes count as such a change, unless they are few enough to hold.
