# A TRUNCATE before a COPY

**Found by** a model's reading of an earlier fix.

**Showed.** In `TRUNCATE t; COPY t FROM STDIN`, the client heard of the truncation before it sent its rows. The commit removed a row that had been written meanwhile.

**Cause.** Removed rows were watched only from a `BEGIN` or a Flush, but a `COPY` also sends the earlier replies, as does any long result.

**Fix.** The engine starts watching before every statement that copies or returns rows.

**Test.** `OneOutcomeTest.aTruncateBeforeACopyRemovesNoLaterRow`.
