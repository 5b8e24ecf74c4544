# A string that ends like base64

**Found by** a model-run outside test of the clients.

**Showed.** A valid string of several lines that ended in `==` was refused if a later comment ended in a quote. After a line that was cut off, such a string's row was lost, and one that nobody sent was stored.

**Cause.** Any quote after `=` counted as one that may open a string, and a comment's quote as one that may close it.

**Fix.** An opening quote must follow a field's name, and a quote in a comment is no evidence.

**Rejected.** Counting quotes to the body's end: one cut line would then change how all lines before it are read.

**Test.** `aQuoteInACommentSaysNothingOfTheStringAbove` and `aCutStringSparesOneThatEndsInAnEqualsSign`.

**Later.** [A cut line could still swallow others](a-cut-line-swallowed-later-lines.md).
