# An INSERT that ignored its cancel

**Found by** model-run testing of the fix for batches. A driver's cancel did not stop an `INSERT ... SELECT` that was joining two series, and it ran to its time-out.

**Cause.** A load is only asked to stop, so that it can say how far it got. That was noticed at a scan's round or at a page of rows, and this query reached neither.

**Fix.** `Execution.work` notices it at every step.

**Test.** `InsertSelectTest.aDriverCanCancelAQueryThatHasYetToGiveARow`.
