# A FILTER that repeated the range

**Found by.** A model-run outside test of the connectors.

**Symptom.** An integral gave 10 kWh for 1,410 if its `FILTER` had the same range as `WHERE`.

**Cause.** The repeated test was ignored by the check, but still blanked the sample before the range.

**Fix.** A test that ends where the range does is dropped, from a value as from a join. A wider test stays in both places, as in 0.5.0, since it says how far back to look.

**Test.** `HiddenTimesTest.aRepeatedRangeKeepsTheSampleBeforeIt`.
