# An import passed its check, and stopped at a closed time

**Found by** a model-run outside test. A row past `max_future`, or at a time that a materialized view had closed, stopped an import with the other rows stored.

**Cause.** No client could read either limit.

**Fix.** `system.time_limits` shows them as `closed_after` and `closed_before`, and the check covers them. [At first they were in `system.tables`](an-import-needed-the-coordinators.md). A gateway of 0.6.0 lacks them, so an import through one still misses them.
A flag that makes a write a rehearsal was not built, since an older gateway would ignore it and store the rows.

**Tests.** `DeclaredTablesTest.rowsPastMaxFutureAreLeftOutOnlyOnRequest` and `rowsAtATimeThatAViewHasClosedAreLeftOutOnlyOnRequest`.
