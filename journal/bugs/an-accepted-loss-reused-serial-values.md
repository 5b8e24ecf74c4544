# An accepted loss reused serial values

**Found** by a model-run outside test of the operator's tools. After `accept-loss`, each `INSERT` into a table with a `SERIAL` key overwrote a row that had survived.

**Cause.** The counter is only in the catalog, which went back, while the rows did not.

**Fix.** The counter skips as far as ids do, so by at least a million. That is a partial cure. It does not cover greater values that were given or generated since the older folder, and it takes a `SMALLSERIAL` past its range.
A full cure reads the column's greatest value from the rows.

**Test.** `WholeBackupTest.aSchemaFromAnOlderFolderSkipsTheSerialValuesGivenSince`.
