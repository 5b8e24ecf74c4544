# A correction refused a slow subquery

**Found by** a model-run outside test of the operator's tools.

**How it showed.** A `DELETE` whose subquery joined 50 texts by a pattern got error 54000, though a `SELECT` ran it.

**Cause.** `EarlySubqueries` ran steps that looked small on the gateway's loop, which refuses slow work.

**Fix.** Workers run them.

**Test.** `CorrectionsBesideWritersTest.aSubqueryMayBeSlowOverFewRows`.
