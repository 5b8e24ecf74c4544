# A backup held expired rows without their corrections

**Found** by reading, and repeated in the simulator. A TTL was shortened during a backup, and half of the rows were deleted. `restore --ttl none` showed 85 of 100 rows, and not 50.

**Cause.** A correction covered only the rows that a longer TTL could bring back. A backup keeps more.

**Fix.** On a table without a materialized view, an `UPDATE` or `DELETE` by a plain condition covers every row that its region keeps. A correction with a join or `RETURNING` lists the rows that the schema records as owed to a backup, but neither counts nor returns them.

These still leave the expired rows as they were when they expired:

- A correction beside a view. It would change the live view's buckets of expired rows, and only because a backup happens to run.
- A correction whose rows a gateway lists, in a transaction or if no TTL has changed. Only such a change tells the gateway of the backup. Listing expired rows for every table with a TTL was not tried.
- A correction that [could take them for orphans](a-delete-of-orphans-erased-rows-that-it-could-not-see.md).
- An `UPDATE` that fails on one of those rows. Rows that no client can see must not fail a statement.

**Second fix.** Such a correction records its time in its table. At its end the backup searches its own copy for rows that had expired by then, and fails if there is one. Asking the owners instead was rejected: a listed correction reaches only the regions of its live rows.
A statement that changes no live row commits nothing, so a backup without it is still a state that the table had. An `UPDATE` by a plain condition that would fail on an expired row leaves those rows alone, since no corrected value exists.

**Test.** `ExpiryBoundariesTest.aCorrectionCoversTheExpiredRowsThatABackupHolds` and the tests after it.
