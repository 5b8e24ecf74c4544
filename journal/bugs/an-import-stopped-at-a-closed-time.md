# An import passed its check, and stopped at a closed time

**Found by** a model-run outside test. A row past `max_future`, or at a time that a materialized view had closed, stopped an import with the other rows stored.

**Cause.** No client could read either limit.

**Fix.** `system.tables` shows them as `closed_after` and `closed_before`, and the check covers them. A gateway of 0.6.0 lacks the columns, so an import through one still misses them.
A flag that makes a write a rehearsal was not built, since an older gateway would ignore it and store the rows.

**Tests.** `DeclaredTablesTest.rowsPastMaxFutureAreLeftOutOnlyOnRequest` and `rowsAtATimeThatAViewHasClosedAreLeftOutOnlyOnRequest`.
