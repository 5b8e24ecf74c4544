# Two moves to one key

**Found by** `StatementPairsTest`.

**Showed.** Of two equal `UPDATE`s of a key at once, one failed with a duplicate key. It should have changed no row.

**Cause.** It read the row under its old key, and then found the same row under the new one.

**Fix.** Before it reports a duplicate, `KeyChanges` locks the rows that it read and checks that they are still there.

**Test.** `UniqueKeysTest.twoClientsCanMoveARowToTheSameKey`.
