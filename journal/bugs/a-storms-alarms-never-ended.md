# A storm's alarms never ended

**Found** by a model-run outside test. After a storm, 47,000 false alarms stayed, and the one true alarm was not raised.

**Cause.** A new key without room made a whole result count as a failed run, which ends nothing. Only ending alarms would have made room.

**Fix.** Such a result still ends alarms. Results of up to 100 rows also have a reserve, so a storm hides no other alert's alarm.

**Test.** `AlertLimitsTest.aStormThatFillsTheMemoryEndsAndHidesNoOtherAlarm`.
