# A cursor saw its transaction's later inserts

**Found by** a model-run outside test of the connectors.

**Showed.** A loop read a reloaded table through a cursor, and inserted a forecast for each batch. The cursor then gave the forecasts too.

**Cause.** A table that a block has made or emptied is changed at once. Its open results were read to their ends before an `UPDATE` or a `DELETE`, but not before an `INSERT` or a `COPY`.

**Fix.** Every statement that changes rows does so first (`Cursors.hideFromOpenResults`).

**Test.** `CursorsTest.norDoesItSeeRowsThatAreAddedToThatTable`.
