# A long IN list took quadratic time

**Found by.** A model that was testing keys.

**Symptom.** `DELETE ... WHERE parent NOT IN (SELECT id ...)` took 7 s for 10,000 rows of a table without a time, and 23 s for 20,000.

**Cause.** A scan tests each series apart, and each test built the set of candidates again. In such a table every row is a series.

**Fix.** The expression's operands keep the set, in `InList`.

**Test.** `InListTest`.
