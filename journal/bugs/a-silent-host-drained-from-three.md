# A silent host drained from three

Found by a model-run outside test of the operator's tools.

**How it showed.** On three hosts, the drain of a paused one succeeded. It woke and deleted its copies, and the next host's death stopped all writes.

**Cause.** The check that enough hosts remain was skipped for nodes that were down, so that a dead one could be removed.

**Fix.** Only a removal skips it, by marking the node before it starts the drain.

**Test.** `LastCopyTest.oneOfThreeHostsIsNotDrainedEvenWhileItIsSilent`.
