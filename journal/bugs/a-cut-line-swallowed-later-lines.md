# A cut line swallowed later lines

**Found by** a model-run outside test of the connectors.

**Showed.** A line's string was cut off, and a later string began with a line break and ended in a line with `#`. The 101 lines between became one text, and the reply was 204. A string that ended like ` name=` did the same.

**Cause.** The later string's first quote counted as a closing one, unless its second was left over. A quote after `#` or after a field's name never counted as left over.

**Fix.** `TextScanner.opensString` pairs up to 16 further quotes. If the doubt remains, the quote opens a string when its line names the cut line's table, or has a timestamp only in that reading.

**Test.** `LineParserTest.aCutStringSparesOneThatEndsLikeACommentOrAField`. `wholeStringsOfSeveralLinesAreReadInAnyOrder` guards valid bodies.

**Cost.** Some such bodies are also valid, with a comment that holds a lone quote. One is now taken for cut if its string ends in a line like `table field=`, and shows one of those two signs.

**Left.** Without either sign, the body has the shape of the valid one in `aQuoteInACommentSaysNothingOfTheStringAbove`, and is read so. [One rule](../a-string-that-may-be-cut.md) has since replaced this fix and its tests.
