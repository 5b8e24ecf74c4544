# A driver's batch brought back a truncated value

**Found by** a model-run outside test of the fix for [truncated rows](an-insert-brought-back-truncated-rows.md). This is in no release.

**How it showed.** A batch held `INSERT ... VALUES ((SELECT max(v) FROM t))`. Another client truncated `t` and the target before the batch's end, and the purged value was stored, in 8 of 8 tries.

**Cause.** So that a batch is checked whole, such a subquery runs at its Execute, and its value waits as a literal. Nothing remembered which tables it came from.

**Fix.** The waiting row keeps the versions that it read (`Sources`). Each planning of its write makes the check that a load makes, and the write does not follow a truncation to new regions.

**Cost.** Such a batch gets a 503, and stores nothing, if its target and a table that it read have both changed by more than new columns.

**Test.** `HeldBatchTest`.
