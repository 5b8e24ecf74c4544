# A bound at 999 nanoseconds

**Found by.** A lead of a model-run outside test.

**Symptom.** Over PostgreSQL's protocol, a range whose bound ended in 999 ns was weighed as 999 ns shorter or longer.

**Cause.** Every such bound was taken for a whole microsecond that `SentTimes` had widened.

**Fix.** Only `<=` and `>` are ever widened, so only those are narrowed again.

**Test.** `StatedMeaningTest.aBoundKeepsItsNanoseconds`.
