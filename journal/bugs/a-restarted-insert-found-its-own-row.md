# A restarted INSERT found its own row

**Found by** a model-run check of all ways to store a row.

**How it showed.** In a block, an upsert of an old row with a NULL got an outdated default.

**Cause.** Admitting the row gave the table a new version, after its NULLs had been added to the block. The second try took the row for a stored one.

**Fix.** `Session.carryAllOrNone` removes the first try from the block.

**Test.** `ClearingTest.aStatementThatStartsAgainInABlockDoesNotFindItsOwnRow`.
