# One tenant killed a gateway with memory that nobody paid for

**Found** by a model-run outside test of tenants' isolation, in four ways: cursors read to their end, unread catalogs, unread PostgreSQL pipelines, and many flushes at once. Reading the code added portals that outlive their statements, and savepoints.

**Cause.** A finished portal kept its statement, which was counted only while it had a name. Each session could keep 256 KB of messages and 64 KB of replies for free. A flush made objects for every region, uncharged.

**Fix.** `Registry.bytes` counts all that a session keeps. Both protocols read through `Intake`, which holds bytes undecoded and charges them, and both charge unsent replies through `Holding`. A flush is charged by its tables and regions until it ends.

**Cost.** A transaction that keeps very many long cursors gets an error: with 4 GB for the cluster, at 127 cursors of 80 KB each. A session reads at most 64 KB ahead.

**Test.** `TenantMemoryTest`, `PostgresServerTest.messagesBehindUnreadRepliesAreChargedAndLaterAnswered`, and the hoards of `tallow check hostile-tenant`.
