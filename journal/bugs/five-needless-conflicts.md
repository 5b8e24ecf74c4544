# Five needless conflicts

**Found by** a model-run outside test of the procedures.

**Showed.** Commits failed with `40001` beside changes that they did not rely on.

**Cause.** Any block on a table counted as a lost turn, even an update or a lock of another row. New limits of the database counted as a change of the table.
A return to a savepoint kept the names that later statements had used. A view kept the first ids of its block's new columns.

**Fix.** A block that writes in its turn records that in the table's version, and only this conflicts with another turn. Limits are no conflict. A savepoint notes how many names were in use. `ViewEditor` renumbers the block's own columns.

**Test.** `BlockConflictsTest.whatABlockDoesNotRelyOnIsNoConflict`.
