# A copy refused for integer tags

**Found by.** A model-run outside test of the connectors.

**Symptom.** `COPY TO` refused two rows within one microsecond, whose series differed in an integer tag.

**Cause.** `CopiedTimes` took only times and texts for the key.

**Fix.** It also takes the types of the keys of the tables that are read.

**Test.** `NanosecondsTest.aCopyTellsSeriesApartByTagsOfAnyType`.
