# A log sealed away on silence

Found by a model-run outside test of the operator's tools.

**How it showed.** Two of a log's disk nodes were gone, and the third stalled for 2 s while `force-seal` ran. The log was sealed as empty, though the third had every row.

**Cause.** The forced seal waited a second for each replica, and went on with whatever had answered, even nothing.

**Fix.** It needs one answer, and one from every replica that the leader has heard in the last 30 s. A refused connection is no shortcut, since a node that restarts refuses too.

**Tests.** `LastCopyTest.forceSealWaitsForASurvivorThatHasJustStalled`, `LogSealTest.forceSealsNothingAwayOnSilenceAlone`.

**Cost.** It may wait 30 s. If all of a log's disk nodes are gone, one must first be started on an empty folder.
