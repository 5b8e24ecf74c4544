# FOR defeated Alertmanager's group_wait

**Found** by a model-run outside test. The first alarm of a burst was notified alone, and the others five minutes later.

**Cause.** An alarm was sent with the start of its pending time, so Alertmanager took its wait for over.

**Fix.** An alarm starts when it fires.

**Test.** `AlertLimitsTest.anAlarmStartsWhenItFiresSoThatGroupWaitCounts`.
