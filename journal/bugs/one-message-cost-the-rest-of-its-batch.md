# One log message cost the rest of its batch

**Found by** a model-run outside test.

**Showed.** A valid string of two lines ended in `user=`. The reply was a 400, and none of the 1,000 readings after it was stored. A collector drops such a batch.

**Cause.** Such a string [may be whole or cut off](../a-string-that-may-be-cut.md), and the parser refused the body from there on. That entry weighed resuming after the first line and after the quote. Each is wrong in one reading, but it overlooked that the readings meet again.

**Fix.** `Readings` follows all of them, and forks at each further string in doubt. Parsing resumes where all begin a line at one place, which is nearly always the line after the quote. An import of a file does the same, where it used to stop.
Following whole lines would take quadratic time on a chain of such strings, so a reading advances one string at a time, and readings that meet are merged.

**Tests.** In `LineParserTest`, `aMessageThatEndsLikeAFieldsNameCostsOnlyItsOwnLines` and 16 other cases failed before. So did `ImportExportTest.anImportOfLinesRefusesOnlyThoseThatMayBePartOfAString`.

**Kept.** The message itself is refused, since its lines may be rows that a cut string swallowed. An import still stops if the doubt lasts for 4 MiB.
