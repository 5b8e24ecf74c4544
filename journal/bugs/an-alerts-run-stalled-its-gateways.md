# An alert's run stalled its gateways

**Found** by a model-run outside test. Another tenant's writes stopped for up to 28 s, and a run went on for 78 s, long after `DROP ALERT`.

**Cause.** Pages were read outside the statement's steps, so in no turn and under no time limit, and two patterns were compiled for each cell. A dropped alert only ignored its run's result.

**Fix.** Rows are read in steps of about a millisecond. Names are made once, and details only for a new key. Dropping, pausing or replacing an alert cancels its run. The longest stall in the script is now 0.3 s.

**Test.** `AlertLimitsTest.droppingAnAlertStopsItsRun`. Tests assert no speed, so only the script shows the stall.
