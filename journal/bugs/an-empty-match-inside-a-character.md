# An empty match inside a character

**Found by.** A model-run outside test of queries.

**Symptom.** Splitting by an empty pattern cut a character beyond U+FFFF in two.

**Cause.** After an empty match the search moves on by one UTF-16 unit.

**Fix.** A match between the halves of a pair is passed over.

**Test.** `StatedMeaningTest.anEmptyMatchLeavesCharactersWhole`.
