# A test of the time that also read a subquery

**Found by.** A model-run outside test of queries.

**Symptom.** `time::date = (SELECT ...)` gave 894,875 kWh for 2,400.

**Cause.** One check refused tests of the time alone, and another plain bounds that vary. A test between the two hid the later samples.

**Fix.** `WeighedRange` classifies every condition that reads the time, and refuses such a test.

**Test.** `StatedMeaningTest.otherTestsOfTheTimeAreRefusedWhateverElseTheyRead`.
