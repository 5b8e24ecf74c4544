# A repeated CREATE VIEW with another outcome

**Found by** a model-run outside test of schema changes.

**How it showed.** A `CREATE VIEW` that had succeeded failed when it was sent again under its key, if its table had been renamed. One that had failed succeeded once its table existed.

**Cause.** The gateway binds the query, and answered a failure by itself. Only the coordinator knows the key.

**Fix.** Under a key, the gateway sends the failure to the coordinator (`RefuseView`). That gives the key's earlier outcome, or else keeps this one.

**Test.** `ReusedNameTest.aRepeatedViewGetsItsFirstOutcome` failed before the fix.

**Cost.** A new request, so it needs cluster version 4. Such a failure shows in `system.procedures`.
