# Functions that missed sent times

**Found by.** A model-run outside test of the query fixes.

**Symptom.** A time that a driver had read missed its row, if that had nanoseconds, in `array_position`, `@>` and the default of `lag`. So it did when a column shifted it or gave its zone, and as the start of a series with a stored end. A `DELETE` by the negated test removed the row.

**Cause.** Searches of arrays compared exactly. The other steps lost track of the time's being sent.

**Fix.** `SentArrays` binds every search of an array, whichever side is sent. `SentSources` follows the other steps. A stored array is cut to microseconds through its text, since a new operation would need a new cluster version.

**Limit.** Arrays are ordered exactly. Under `=`, or as the left of `@>` beside a computed array, a sent array must have all its times cut or all exact.

**Test.** `NanosecondsTest.functionsMatchASentTimeWithItsRow`.
