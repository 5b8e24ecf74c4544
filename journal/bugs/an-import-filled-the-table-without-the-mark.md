# An import filled the table without the mark

**Found by** an outside test of imports.

**How it showed.** An import into a table whose name begins with U+FEFF succeeded, left it empty, and overwrote rows of the table without that character. 0.6.0 does the same.

**Cause.** The rows went as line protocol, whose parser skips a byte order mark.

**Fix.** Such a name takes the same path as one that begins with `#`, which does not use line protocol.

**Test.** `ImportExportTest.aNameThatBeginsWithAByteOrderMarkIsAnotherTable` failed before the fix.
