# Gaps opened without their documented causes

**Found by** outside tests: after one follower's death or restart, and under five large transactions. `system.archive` showed one unbroken range all the same.

**Cause.** Each archivist's pin replaces the last. One released the logs that it had copied but not committed, and one that lacked the entries released everything. Entries were dropped at 64 MB, and nothing began a round sooner.

**Fix.** Every archivist pins the committed head's stamp for five minutes. A round begins once 8 MB of entries wait. The head records its last gap and the cause, and `system.archive`, `cluster status` and the console show them.

**Test.** `ArchiveMishapsTest`, for the archivist's death, restarts in turn and large commits. `ArchiveOnBadStoresTest` allows a gap only after a loss of files.
