# The soak filled its catalog

**Found by** running `tallow check soak` at 3ed00f4e, for the first time since 0.1.0.

**How it showed.** After 32 minutes, truncations, a `CREATE TABLE` and an `ADD COLUMN` got a 400, "the catalog is full". No write was lost and no answer was wrong.
Release 0.3.0 fails in the same way, after 28 minutes.

**Cause.** Its load truncates tables four times a second. Since 0.2.0 each truncation is kept for an hour, for `UNDROP`, and since 0.3.0 it counts against the catalog's limit. That showed two faults.

| Fault | Fix |
|---|---|
| Kept truncations could take all of a database's share. A write that needed a table or a column then got a 400, which collectors drop. The message advised dropping tables. | A truncation is refused once kept tables would take seven eighths of the room that present ones leave. The messages name `PURGE TABLE` and `undrop_window`. |
| The scenario asked that nothing grow in an hour's run, while each dropped table must be kept for an hour. | Its databases keep them for 3 minutes, as long as its rows. The load and the limits stay, and the number of kept tables must be positive and level off too. |

**Rejected.** Forgetting the oldest kept tables at the limit. The old scenario might pass, but a script's truncations would then silently destroy the rows of a table that was dropped by mistake.

**Cost.** A truncation without `PURGE` is refused an eighth sooner.

**Left.** Tables that are made and dropped without `PURGE` can still fill the share, since a drop is never refused for it. The message then says how to free them.

**Tests.** `CatalogSizeTest.keptTruncationsLeaveRoomForPresentTablesAndCanBeFreed` and `aCatalogFullOfDroppedTablesSaysHowToFreeThem`. Both failed before the fix.
The new scenario passed its hour, with at most 1,304 tables kept in the middle third and 1,302 in the last.
