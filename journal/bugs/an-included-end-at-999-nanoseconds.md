# An included end at 999 nanoseconds

**Found by.** The model that fixed [the other bounds](a-bound-at-999-nanoseconds.md).

**Symptom.** Over PostgreSQL's protocol, a bound with `<=` or `>` that ended in 999 ns was weighed 999 ns early.

**Cause.** The planner guessed from the value that the binder had widened it.

**Fix.** The binder records the bounds that were written so, and each edge of a range says whether it may have been widened. A statement with such a bound uses no template.

**Test.** `StatedMeaningTest.anIncludedEndKeepsItsNanoseconds`.
