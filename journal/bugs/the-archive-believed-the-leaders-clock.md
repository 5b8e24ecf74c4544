# A step of the leader's clock gave another moment

**Found by** outside tests. After a clock had been two hours ahead, each `--at` of the next two hours gave the moment of the step. A slow clock got moments pruned early, a fast one stopped pruning, and `lag` stayed 0.

**Cause.** The search, pruning and the lag all took the dates of rounds to rise.

**Fix.** `TimeSearch` needs exactly one place where the clock passed the time, without a leap. `Timeline` counts age only as far as the number of rounds bears it out. The lag runs on the monotonic clock. See [the decision](../the-archive-trusts-the-folder.md).

**Test.** `ArchiveClocksTest`.

**A second outside test** found that the round which holds a step back was never searched, since its marker is earlier than the one before. Rounds that seem short are now read too (`theRoundThatHoldsAStepBackIsSearchedToo`). A step of under 1.5 s, or one that a slow round hides, still gives one of the two moments unasked.
