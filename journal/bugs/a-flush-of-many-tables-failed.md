# A flush of 5,000 tables answered 503

**Found** in a benchmark of backups. On ten processes with 20 rows in each of 5,000 tables, three of five flushes failed, after 23 to 30 s.

**Cause.** The gateway asked for all tables at once, and an owner starts every flush that it is asked for. Some were not committed and came back as `BUSY`, long after the 3.5 s for which their requests would have been repeated.

**Fix.** The gateway flushes 32 tables at a time, and each table's patience begins with its turn. Five of five flushes of the same load then succeeded, in 10 to 16 s. Both runs were on busy cores.

**Test.** `FlushEndpointsTest`.
