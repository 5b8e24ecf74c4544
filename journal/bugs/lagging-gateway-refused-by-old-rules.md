# A lagging gateway refused rows by old rules

**Found** by a model-run outside test of the procedures. After an acknowledged `SET DEFAULT`, another gateway answered an `INSERT` with a final `23502`.

**Cause.** Only errors of binding had the table's version confirmed. Defaults, `NOT NULL` and a load's casts apply later.

**Fix.** `Replanning.confirmingRefusals` has a region confirm the version before such a refusal too, and the statement starts again if it was stale.

**Test.** `LaggingGatewayTest.rowsAreJudgedByTheNewColumn`.
