# A DELETE read two states of a table

**Found by** a model-run outside check of clients' histories, and for pages by reading the code.

**How it showed.** Two subqueries saw a table before and after one `UPDATE`, and readings that never matched were deleted. A `DELETE ... RETURNING` of several pages removed only some of the rows that one `UPDATE` had marked.

**Cause.** Every second attempt had no snapshot, and neither had a statement without a subquery. Their later scans accepted any correction that moved no row.

**Fix.** Every reading of several scans takes a snapshot. If no correction rests on that snapshot, nothing can conflict with it. A statement that finds that it needs a second page begins again with one.
Where owners cannot keep a snapshot, any correction between two scans of a table fails the attempt.

**Cost.** A statement of several pages reads its first page twice.

**Test.** `HalfSettledTest.allPagesShowTheSameCorrections`.
