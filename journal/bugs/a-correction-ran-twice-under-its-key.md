# A correction ran twice under its key

**Found by** model-run outside tests of the procedures and of upgrades, and a model's review.

**Showed.** A late repeat of a `DELETE` removed ten newer rows. A large upsert that had failed stored its pieces again. Before cluster version 5, each repeat of an upsert ran.
A repeat of `INSERT ... RETURNING id` gave an id that no row had, and a repeat in a database that had been made again confirmed a row that was not there.

**Cause.** One text can run as a correction, a block, a load in pieces or a plain write. Each path kept its key elsewhere or not at all, and a repeat asked only for a correction.

**Fix.** `CorrectionRequests` now looks in every store of keys, and spends the key as a drop does. A block keeps its statement's count in its result. A load takes its key before its first piece,
and stores its last piece as it does the others, since a conflict there used to start the whole load again. The engine picks the path for an old cluster before it deals with the key.

**Test.** `RepeatedCorrectionTest`, and `RepeatedInsertTest.anUpsertRunsOnceBeforeVersion5`.

**Rejected.** Having every upsert take its key as a plain `INSERT` does. A gateway's death would then leave a small upsert in doubt, though its procedure knows the outcome.

**Cost.** Keyed corrections share the 10,000 spent keys of a database with its drops. A keyed statement that makes itself a block asks the leader once more.

**What failed.** At first a correction that was rolled back kept its statement from starting again as a block, as it must beside a new `UNIQUE`. `StatementPairsTest` found that.
