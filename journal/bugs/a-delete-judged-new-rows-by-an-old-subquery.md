# A DELETE judged new rows by an old subquery

**Found by** a model-run outside test of the core promises.

**How it showed.** `DELETE FROM readings WHERE farm NOT IN (SELECT name FROM farms)` removed 68 of 400 readings, though each was written after its farm. With `NOT EXISTS` it removed 15.

**Cause.** The statement read `farms` first, and fixed the rows of `readings` later. A farm and its reading could both arrive in between.

**Fix.** `SecondReading` reads the other rows again once the statement's own are fixed: between staging and commit for a rule, and by a second list otherwise.
Demanding equal values was ruled out, since `time < (SELECT max(time) ...)` would never end beside a collector. The check asks only whether a row to be changed would now be spared.

**What remains.** For a rule, the check reads the rows as they are, not as they were staged. It misses a row whose tested field is overwritten in between.

**Test.** `CorrectionsBesideWritersTest`.
