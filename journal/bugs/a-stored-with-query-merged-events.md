# A stored WITH query merged events

**Found by** a model-run outside test of [the fix before](a-stored-join-repeated-rows.md). Release 0.6.0 was right.

**Showed.** `CREATE TABLE AS WITH g AS (... GROUP BY time) SELECT ... FROM g a LEFT JOIN g b` stored two rows for four.

**Cause.** `JoinedKeys` cut the shared definition for all of its readings, though only `b` was looked up.

**Fix.** If a shared query would be cut, the statement's `WITH` queries are written out, and each reading is judged by itself. That computes them once for each reading. A random or recursive query cannot be repeated, so it is refused if its readings differ.

**Tests.** `NanosecondsTest.aStoredJoinToGroupsRepeatsNoRow` and `randomGroupsCannotBeBothExactAndLookedUp`.
