# `now()` ran backwards in a batch

**Found by** a model-run outside test of the fixes to batches. This is in no release.

**Showed as** the wrong last value. In a pipeline, a plain INSERT got a later `now()` than a following one with a subquery.

**Cause.** A waiting INSERT read the clock when the batch was stored, and one whose query runs ahead read it at its Execute.

**Fix.** Every INSERT of a batch takes its `now()` at its Execute, at least a microsecond after the one before (`InsertBatch.nextNow`).

**Test.** `BatchesTest.nowRisesThroughEveryFormOfInsert`.
