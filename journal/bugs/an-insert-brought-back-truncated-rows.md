# An INSERT brought back the rows that a TRUNCATE had removed

**Found by** a model-run outside test of the core.

**How it showed.** `INSERT INTO t SELECT ... FROM t` and `TRUNCATE t PURGE` ran at once. Both got 200, and the table had all its old rows, in 3 of 30 tries. In either order it should be empty.

**Cause.** The rows were read at one version and written at the next. A load only checked that its columns still fitted, which is enough for rows from anywhere else.

**Fix.** A load that has read its own table ends with a 503 once that table has changed by more than new columns, as a paged read does.

**What failed.** That check alone left 3 of 16 rows in the test. Once one region has stored a write, the gateway sends the rest on to whatever regions the table has by then.
For such rows it now ends with a 503 instead, if those regions are new and the change was not additive.

A tester of the fix then copied `t` into `u`, and truncated first `t` and then `u`. The copy kept purged rows in 7 of 10 tries. The rule is now that a load ends
once its target and any of its sources have both changed. Either alone leaves an order that explains the result.

**Tests.** `TruncatedInsertTest` tries 300 moments of the truncation, and failed before each half of the fix. Its copy failed before the last.
