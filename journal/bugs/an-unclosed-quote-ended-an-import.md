# An unclosed quote ended an import of line protocol

**Found by** a model-run outside test of the clients.

**Showed.** None of 400,000 good lines was stored after one string that was never closed.

**Cause.** The import found the ends of lines with a scanner of its own, in which a string ran to the next quote.

**Fix.** It cuts with the gateway's scanner, through `LineEnds`, looking 4 MiB ahead. A line longer than that is sent in part, to be refused under its number.

**Test.** `ImportExportTest.anUnclosedStringCostsOnlyItsLineOfAFile`.

**Cost.** The import holds a window of 8 million characters.
