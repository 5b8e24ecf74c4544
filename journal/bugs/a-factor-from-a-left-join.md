# A factor from a left join

**Found by.** A model-run outside test of recent fixes.

**Symptom.** `integral(power * price, ...)` with `'locf'` held the day's last value until now, with one day's prices in a `LEFT JOIN`.

**Cause.** A lookup counted as hiding samples only if a condition asked what it had found, and not if it made the aggregate's value null.

**Fix.** `WeighedRange` follows the value to its lookups. With `'locf'`, a lookup by time needs an end of the range, and a test of the matched time may not end sooner.

**Test.** `TimeWeightedTest.aStretchOfTimeIsNeverJustHidden`.
