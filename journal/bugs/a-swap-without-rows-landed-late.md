# A swap without rows landed late

**Found by** following a doubt about [the fix for failed commits](a-failed-commit-undid-later-writes.md), and shown on real processes.

**Showed.** A transaction made a table, copied some rows into it, and swapped the two by renaming. The copy found no row, and the `COMMIT` timed out. Another client then wrote to the table. The commit ran afterwards, and took that row away with the old table.
The manual promised otherwise for a transaction that inserts rows. A dropped column after an `UPDATE` of no row did the same.

**Cause.** A block named its gateway only if it carried rows. So the promise depended on what a statement happened to find.

**Fix.** Every block without a key names its gateway. The leader already asks only if the block holds a table.

**Rejected.** Noting that the transaction has run a statement that writes. That is one more case, and leaves the manual's own swap, which copies afterwards, free to land late.

**Test.** Three more cases of `OneOutcomeTest.aCommitThatTimedOutUndoesNoLaterWrite`, which all failed before.

**Cost.** A transaction that renames a table, or renames or drops a column, now holds the table for its last checks. It is rolled back if its gateway is silent or a region cannot open. A lone statement is not affected.
