# A cancelled request committed

**Found by** a model-run outside test of the connectors.

**Showed.** Over HTTP, an `INSERT ... SELECT` into a table with a serial got a plain `57014`, and its rows were stored. A time limit or a cancel had struck during its commit.

**Cause.** A load stays cancellable between its pieces. Over HTTP the commit belongs to the same statement, and nothing took that back.

**Fix.** A statement is beyond cancelling once it sends its commit. If the commit outlasts the limit of 60 s, it gets a 503.

**Test.** `OneOutcomeTest.aRequestCannotBeCancelledDuringItsCommit`, and `TimedOutRepeatTest`.
