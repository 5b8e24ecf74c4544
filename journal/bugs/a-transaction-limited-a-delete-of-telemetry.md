# A transaction limited a DELETE of telemetry

**Found by** a model-run outside check of clients' histories.

**How it showed.** Once a transaction had changed another table, a large `DELETE` by a tag was refused, and one without a condition could not be undone.

**Cause.** Any open block made the gateway list the rows.

**Fix.** It lists them only if the block defers changes to that very table.

**Test.** `CorrectionsTest.aTransactionsOtherChangesDoNotLimitADeleteOfTelemetry`.
