# The repeat of a committed block was called cancelled

**Found by** the simulator's random SQL, with seed 100000930.

**How it showed.** A block that reloads a table got a 503, and was sent again under its key. The repeat got a final "cancelled by an operator", but the first try had committed.

**Cause.** A repeat stages its own table before it learns the first try's outcome, and an operator cancelled that staging. A failure before the commit goes to the coordinator, which knows the key, but cancels were exempt.

**Fix.** They go there too. A statement that has itself been stopped still sends nothing.

**Test.** `TimedOutRepeatTest.norIsARepeatedBlockWhoseStagedTableAnOperatorCancels`
