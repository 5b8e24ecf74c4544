# A cancelled change that took effect

**Found by** a model-run outside test of the connectors.

**Showed.** `UPDATE ... RETURNING` got a plain 57014 just after its commit, and the row had changed.

**Cause.** The portal took any statement that returns rows for a query, and failed it at once.

**Fix.** A change that is under way reports its own end, since only it knows whether the leader has had leave to commit.

**Test.** `OneOutcomeTest.aCancelAfterTheCommitDoesNotDenyIt`.
