# A search of arrays copied them

**Found by.** A model-run outside test of the query fixes. 0.5.0 answered the query.

**Symptom.** Over the PostgreSQL protocol, testing a day's minutes by `<> ALL` against ten arrays of 50 stored times passed the memory limit.

**Cause.** [An earlier fix](functions-that-missed-sent-times.md) cut each array to microseconds through its text, which made several copies for each joined row.

**Fix.** `ANY` rounds each element as it compares it, if it has a fourth operand. By their code, nodes of earlier releases ignore that operand, and compare exactly as they always did. The other searches of arrays still go through the text.

**Test.** `NanosecondsTest.manySentTimesSearchStoredArraysWithoutCopies`.
