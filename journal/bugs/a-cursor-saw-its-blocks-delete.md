# A cursor saw its block's later DELETE

**Found by.** A model reading the fix for [`TRUNCATE`](cursor-ended-early-after-truncate.md). A test then repeated it.

**Symptom.** A cursor over 600,000 rows of a table made in the same block gave 599,000, after a later `DELETE` of the last 1,000.

**Cause.** Such a table's rows lie in a staged table, which a correction changes at once.

**Fix.** Before a correction, the connection's open results that read a staged table are read to their ends, as cursors with hold are before a commit.

**Cost.** Their remaining rows take room on the gateway's disk.

**Test.** `CursorsTest.aCursorKeepsTheRowsOfATableThatItsBlockHasMade`.
