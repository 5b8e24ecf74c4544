# A long text broke corrections and views

**Found** by a model-run outside test of the limits. Once an `INSERT` had stored a text of 70,000 characters, a `DELETE` of other rows and a view with `max(text)` failed.

**Cause.** The engine held every value that it copied to line protocol's limit.

**Fix.** Only a value that an `UPDATE` computes on a storage node has that limit.

**Test.** `ClearingTest.longTextsAreStoredBesideANull`.
