# A large quota of series killed its gateway

**Found by** a stress test of 0.6.0's limits.

**How it showed.** With `max_series = 15000000`, a gateway of 776 MB ended with `OutOfMemoryError` at 12.56 million series. Without the quota it took all 14 million.

**Cause.** `ActiveSeries` kept a hash map of 16 bytes a slot, charged to no share. At that count it doubled to 512 MB.

**Fix.** A series takes one long, in one of many small tables that reserve their memory before they grow: about 10 bytes each, and no large array to double. The quotas have a share of their own.
When a database's part of it is full, new series are refused as if the quota were reached, with a message that says why. Series that are active stay admitted.

| Option | Verdict |
|---|---|
| Admit uncounted series | The quota would stop holding just when it matters |
| Count the rest with a sketch | At the quota it cannot tell an active series from a new one |
| Entries of 4 bytes | One new series in 60,000 would pass for an active one |
| Take the memory from the share for bodies | The largest bodies would then get a 503 for up to an hour |

**Cost.** A gateway counts about 13 million series of one database for each GB of its heap. That is 10 million with 776 MB, where 0.6.0 reached 12.56 million before it died.

**Test.** `ActiveSeriesTest`.
