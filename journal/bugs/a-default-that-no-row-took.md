# A default that no row took

**Found by** a model-run outside test of SQL, as a lead. `lag(v, 1, 1 / (v - 3))` failed on a row that had a row before it.

**Cause.** The gateway (`WindowFunctions`) and the storage nodes (`Neighbours`) computed the default for every row.

**Fix.** Both compute it only for the rows that have no neighbour.

**Test.** `LagDefaultsTest`. It cost nothing.
