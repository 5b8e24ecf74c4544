# A TRUNCATE that was answered early

**Found by** a model-run outside test of an earlier fix.

**Showed.** Without `BEGIN`, a `TRUNCATE` before pipelined inserts, a long `FETCH` or many `SHOW`s removed a row that was written after its reply. And `TRUNCATE t; SELECT 1` failed with `40001` beside collectors, though no reply left early.

**Cause.** The engine guessed from the kind of a statement whether replies would leave before the commit.

**Fix.** `EarlyReplyGate` delays a flush of the connection until the removed tables are watched.

**Test.** `OneOutcomeTest.aTruncateBeforePipelinedInsertsRemovesNoLaterRow`.

**A second way,** found by reading that fix. The hang-up probe flushed the reply during a slow commit, if the client kept sending. Silencing the probe would hide a hang-up (S9).
So the gate now keeps the replies themselves, also through the commit, and only probes pass it. `OneOutcomeTest.aTruncateIsNotAnsweredDuringItsSlowCommit` failed before.
