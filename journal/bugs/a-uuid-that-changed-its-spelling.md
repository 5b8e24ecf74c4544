# A UUID that changed its spelling

**Found by** a model-run outside test of rows and views.

**Showed.** A UUID field that a collector had sent in upper case read in lower case, and in upper case once it was widened to text.

**Cause.** Both types are stored as text, so the column was only declared anew.

**Fix.** The old field is hidden behind the new one, and is still read as a UUID.

**Test.** `ChangedColumnsTest.aUuidKeepsItsSpellingAsText`.
