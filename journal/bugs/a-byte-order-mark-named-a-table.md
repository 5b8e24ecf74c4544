# A byte order mark became part of a table name

**Found by** a model-run outside test of the clients.

**Showed.** The first line of a file from Windows, sent to `/write`, went to a table that only looked like the right one.

**Cause.** The mark is valid UTF-8, and so was a valid start of a name.

**Fix.** The parser passes over one at the start of any line.

**Test.** `LineParserTest.aByteOrderMarkIsNoPartOfATablesName`.

**Cost.** One comparison for each line.
