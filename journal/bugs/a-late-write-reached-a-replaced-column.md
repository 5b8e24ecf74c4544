# A late write reached a replaced column

**Found by** a model-run outside check of clients' histories.

**How it showed.** A migration renamed a column, copied it and dropped it. Values of an acknowledged write were lost.

**Cause.** The rest of a write went on by column id, and reached the old column after the copy. A `COPY` did the same.

**Fix.** The write gets a 503 if a field that it writes was renamed or dropped. A load gets one if another column has taken the name.

**Test.** `BlockCommitTest.noPartOfAWriteReachesWhatWasRenamed`, `CopyTest.aCopyDoesNotFillAColumnThatAnotherHasReplaced`.
