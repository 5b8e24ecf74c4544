# A NULL that crossed a DELETE became the default

**Found by** a model-run outside test of recent fixes.

**How it showed.** An `INSERT` gave NULL for a field with a default, just as a `DELETE` removed that row. The row then had the default, in 59 of 100 aimed tries.

**Cause.** The gateway found the row stored, and so left out the mark that hides the default. The owner did not know that the write relied on the row.

**Fix.** The batch names those fields in a hint, and the owner requires each row that lacks one to exist (S23). Other new rows of that write spell out the default.

**Cost.** Such a write waits for a `DELETE` of its times. An owner of 0.5.0 ignores the hint.

**Test.** `CrossedNullTest`.
