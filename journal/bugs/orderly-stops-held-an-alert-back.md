# Orderly stops held an alert back

**Found** by a model-run outside test: after two SIGTERMs during an alert's first run, a true alarm was not raised for over 80 s.

**Cause.** A stop left the run noted as unfinished, which counts as a death.

**Fix.** A gateway that is told to stop takes those notes back, on its disk and at its standbys, and makes no more.

**Test.** `AlertLimitsTest.orderlyStopsDuringFirstRunsHoldNothingBack`.
