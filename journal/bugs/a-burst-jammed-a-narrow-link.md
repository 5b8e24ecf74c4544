# A burst of alarms jammed a narrow link

**Found** by a model-run outside test. At 32 kB/s, 500 alarms arrived and never resolved.

**Cause.** A batch that took over 3 s was sent again at the same size, so no alarm ever counted as raised.

**Fix.** A failed batch is halved, and a quick one doubled. Counting a mere attempt as raised was not chosen: an alarm that came and went while Alertmanager was away would never be notified.

**Test.** `AlertLimitsTest.aBurstGetsThroughANarrowLinkAndEnds`.
