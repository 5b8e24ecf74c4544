# A cursor ended early after its transaction's TRUNCATE

**Found** by a model-run outside test of the connectors. A cursor over 600,000 rows gave only its first page, and no error.

**Cause.** Later pages were read through the session's block as it then was, where the table was empty.

**Fix.** A result of several pages records where each drafted table's rows were when it began (`BlockBackend.pinTables`), and goes on reading there.

**Test.** `CursorsTest.aCursorKeepsTheRowsThatItsSessionTruncatesLater`.
