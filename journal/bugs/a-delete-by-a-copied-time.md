# A delete by a copied time

**Found by.** A model-run outside test of the connectors.

**Symptom.** A driver read a row's time and stored it in a second table. `DELETE ... WHERE time NOT IN (SELECT time FROM checked)` then removed that row.

**Cause.** The driver had cut off the nanoseconds, and stored times are compared exactly.

**Fix.** Over PostgreSQL's protocol, a change is refused if it compares its rows' time with another table's, and that table has the cut time of such a row but not its exact one.

A plain join still misses the row, since a stored `.123456000` does not say whether it was cut. These ways were considered, and none was built:

| Way | Why not |
|---|---|
| Compare stored times by the microsecond | An exact copy of rows at `.123456000` and `.123456389` would join in four pairs |
| Remember the times that a session has read | A pool or a file takes the time to another session |
| Mark cut times as they are stored | It changes the format of keys, and cannot mend the rows that exist |

**Test.** `NanosecondsTest.aChangeThatMissesACopiedTimeIsRefused`.
