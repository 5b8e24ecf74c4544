# Two look-ups missed a moving row

**Found by** a model-run outside test of recent fixes.

**How it showed.** A row always had the key 1 or -1. A `DELETE` looked both up, found neither, and removed readings.

**Cause.** Only a scan of several regions checked for a correction that was half done, and a snapshot could hold one.

**Fix.** Owners report what a snapshot has staged and settled. The gateway takes it again if one correction is among both.
Having each look-up fail on a newer correction was ruled out: a stream of corrections that reach only the second region would starve the statement.

**Test.** `HalfSettledTest.twoLookupsSeeAllOfACorrection`.
