# An unclosed string swallowed good lines

**Found by** a model-run outside test of the clients.

**Showed.** A line was cut off inside a string, and a string 1,000 lines later began with a space. The lines between were lost, and the 400 said that they were stored.

**Cause.** Any quote before a space, a comma or a line end closed a string, so the later string's opening quote did. The bad line was then skipped as one span.

**Fix.** A quote on a later line closes a string only if what follows it has the form of the rest of a line, and if that does not leave the next quote over.
A refusal that still spans lines says how many.

**Rejected.** Ending every bad line at its first newline, or doubting every quote after `=`. Either lets the text of a log message, or of base64, be stored as lines.

**Test.** `LineParserTest.aQuoteOfALaterLineDoesNotCloseAString` and `aStringOfSeveralLinesMayEndInAnEqualsSign`.

**Cost.** A string with a line break has the rest of its last line scanned once more.
