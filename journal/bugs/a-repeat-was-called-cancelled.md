# The repeat of a committed block was called cancelled

**Found by** a model-run outside test of the connectors.

**Showed.** A block committed under its key. Its repeat ran into `statement_timeout`, and got a final `57014`.

**Cause.** A block's statements run before its key is looked at. A failure is then sent to the leader, which answers with the first outcome, but a stopped statement sent nothing.
An `INSERT` or a correction that was cancelled while it looked up its key did the same.

**Fix.** A stopped statement sends its failure for as long as its client waits. A cancel during the look-up gives a 503.
At first so did a first try that an operator had cancelled, for ever. `SimulationTest` caught that.

**Test.** `OneOutcomeTest.theRepeatOfACommittedBlockSucceedsThoughItTimesOut`, `TimedOutRepeatTest.norIsOneThatIsStoppedWhileItsKeyIsLookedUp`.

**Cost.** A block that was cancelled keeps that outcome under its key, as with any other 400.
