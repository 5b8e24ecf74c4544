# An accepted loss reused serial values

**Found** by a model-run outside test of the operator's tools. After `accept-loss`, each `INSERT` into a table with a `SERIAL` key overwrote a row that had survived.

**Cause.** The counter is only in the catalog, which went back, while the rows did not.

**Fix.** An accepted loss marks each counter as in doubt. The next statement that takes the table's turn reads the column's greatest value, and its commit clears the mark.

**What failed.** Skipping a million values missed greater ones, and took a `SMALLSERIAL` past its range.

**What stays.** A value can be used again if no surviving row has it or a greater one. A gateway of 0.5.0 ignores the mark.

**Test.** `AcceptedLossTest.aSerialColumnGoesOnAfterItsSurvivingRows`.
