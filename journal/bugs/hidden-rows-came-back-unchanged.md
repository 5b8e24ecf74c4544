# Hidden rows came back unchanged

**Found** by a model-run outside test of rows and views. Between a shorter TTL and its undoing came a `DELETE`, an `UPDATE` or `SET NOT NULL`. 70 of 100 deleted rows were back, and a `NOT NULL` column had a NULL.

**Cause.** Corrections and checks read only the visible rows.

**Fix.** They reach every row that can come back (`RegionExpiry`), and report only the visible ones. A scan can ask for the hidden rows by a hint, so statements that the gateway lists reach them too.
Refusing such statements for the whole undrop window would have stopped them for an hour after every intended shortening.

**Test.** `HiddenRowsTest`.
