# A copied row overwrote its neighbour

**Found by** a model-run outside test of the clients.

**Showed.** Over PostgreSQL's protocol, `INSERT ... SELECT` copied an event at a whole microsecond onto another that was stored 1 ns later. The migration guide's copy left the event out.

**Cause.** `StoredTimes` takes every whole time for one that a driver has cut.

**Fix.** If the rows come from a table, such a match is refused. The source may hold a driver's copies, which mean the stored row, or a collector's events, which do not, and nothing records which.
Matching only sources without any nanoseconds would spare staging tables, but would still lose the event in the reported case.

**Test.** `NanosecondsTest.aRowFromAnotherTableIsNotTakenForItsNeighbour` failed before.

**Cost.** Corrections from a staging table to rows with nanoseconds need `UPDATE ... FROM`.
