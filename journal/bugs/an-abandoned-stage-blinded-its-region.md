# An abandoned stage blinded its region

**Found by** a model-run outside check of clients' records.

**Showed.** The storage nodes were down for 15 s while an `INSERT` with a NULL was rolled back. Its table then answered no query for over a minute, with every node `up`.
After an `UPDATE`, it refused writes that left out a `NOT NULL` field. A split left such a stage too, in a half that had none of the statement's keys.

**Cause.** A rollback gives a region up after 10 s. That was harmless until [queries waited for a staged write](an-insert-with-a-null-appeared-after-its-503.md).
The next owner asked about the stage only when the compactor looked, and the leader agreed only if the whole database was idle.

**Fix.** Every owner asks about any stage every 3 s (`AbandonedStages`), and names it. The leader agrees unless an unfinished procedure has that correction.

**Test.** `FailedClearingTest.theNextOwnerDiscardsOneThatRolledBackThoughTheDatabaseIsBusy`.
