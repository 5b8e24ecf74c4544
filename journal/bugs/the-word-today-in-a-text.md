# The word "today" in a text

**Found by** a model-run outside test of the core.

**How it showed.** A list of literals with the note "serviced today" got a 503 without `Tallow-Repeat: safe`, and its repeat under a key got 409.

**Cause.** Any text with such a word counted as a time that moves, whatever its column.

**Fix.** `LiteralRows` looks the column up, and only for such a word. Before a repeat runs on that ground, the catalog is confirmed.

**Test.** `RepeatedInsertTest.aWordForATimeIsALiteralInAText` failed before the fix.

**Cost.** One more round to the coordinators for such a repeat.
