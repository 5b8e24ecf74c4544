# Rows that expired during a correction

**Found** by two model-run outside tests. A view counted 2,778 of 3,000 upserted rows, and an `UPDATE` with a join timed out after 83 tries.

**Cause.** A region left out the listed rows that had expired since the gateway read them. It counted the new ones without storing them, and took the missing old ones for a conflict.

**Fix.** With a view, the region changes every listed row whose bucket is not sealed. Without one, an expired row counts as changed just before it expired.

**Test.** `ExpiryBoundariesTest.aViewCountsUpsertedRowsThatExpireOnTheirWay` and `aJoinedUpdateEndsWhileItsRowsExpire`.
