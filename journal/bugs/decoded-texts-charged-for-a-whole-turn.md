# Decoded texts stayed charged for a whole turn

**Found by** a model-run outside test of the fix in [a-row-too-wide-to-read-back.md](a-row-too-wide-to-read-back.md).

**Showed.** On a storage heap of 200 MB, `SELECT s FROM t` of a compacted table with 8 MB of text in the column got a final 400 for memory. The build before that fix answered it.
Some compactions of that table were refused too.

**Cause.** Texts decoded from objects were charged until the turn ended, and a turn can read many windows. Over 10 MB were charged at each refusal of a query.
That fix had shortened the windows of texts, which probably made a turn decode more chunks. This was not bisected.

**Fix.** A scan gives back a window's texts when it moves to the next, as it did for unflushed ones. A rewrite gives back a field's texts once it has encoded them.

**Test.** `OverlappingTextsTest.correctedRowsCanBeCompactedAndRead`.
