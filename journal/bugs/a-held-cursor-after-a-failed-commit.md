# A held cursor after a failed commit

**Found by** a model-run outside test of the connectors.

**Showed.** A cursor `WITH HOLD` survived a `COMMIT` that rolled back, if the transaction had a savepoint, and gave rows that were never committed.

**Cause.** `Registry.follow` took every `COMMIT` for a success.

**Fix.** It is told whether the transaction had failed.

**Test.** `CursorsTest.aCommitThatRollsBackClosesItsCursorsWithHold`.
