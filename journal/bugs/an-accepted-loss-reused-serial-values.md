# An accepted loss reused serial values

**Found** by a model-run outside test of the operator's tools. After `accept-loss`, each `INSERT` into a table with a `SERIAL` key overwrote a row that had survived.

**Cause.** The counter is only in the catalog, which went back, while the rows did not.

**Fix.** An accepted loss marks each counter as in doubt. The next statement that takes the table's turn reads the column's greatest value, and its commit clears the mark.
It also skips an eighth of the values that are left, up to a billion, since clients and other tables may have the values of lost or deleted rows.

**What failed.** Skipping a million values missed greater ones, and took a `SMALLSERIAL` past its range.
An outside test then truncated a marked table, reloaded it and brought the old rows back, and an `INSERT` overwrote one. So `UNDROP` now brings the mark back too (`SalvageTest`).

**What stays.** A value beyond that gap can be used again if its row is gone. No rule can avoid that: a client may have given any value and deleted its row, and a compaction leaves no trace of it. A gateway of 0.5.0 ignores the mark.

**Test.** `AcceptedLossTest.aSerialColumnRepeatsNoValueOfASurvivingOrDeletedRow`. `SalvageTest.aDeletedRowsSerialValueBeyondTheGapIsNotUsedAgain` is expected to fail.
