# An export came back different

**Found by** a model-run outside test of the clients.

**Showed.** The column `# of starts` was renamed, a row that equalled the header was dropped, and a text over 64 KiB was refused.

**Cause.** The import took `# ` off every heading, passed over every line like the header, and sent whatever had the right form as line protocol, whose limits are lower than those of `INSERT`.

**Fix.** Only the first heading of a file with times and no type line can be a comment's start. In a file of only text and no times, a line like the header is a row if
the header's line is given, and otherwise stops the import. Long strings, tags, names and lines go by `INSERT`, and stop an export of line protocol.

**Test.** `ImportExportTest.oddNamesAndLongTextsImportAgain` and `CsvLayoutTest.aLineLikeTheHeaderIsNotDroppedIfItMayBeARow`.

**Cost.** With `--no-time`, a first heading keeps its `# `.
