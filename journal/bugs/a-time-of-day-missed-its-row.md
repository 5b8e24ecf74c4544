# A time of day missed its row

**Found by** an outside test of drivers.

**How it showed.** A driver read a `TIME` field that a collector had written with nanoseconds, or `time::time`. That value found no row in `= $1`. 0.6.0 does the same.

**Cause.** The [rule of microseconds](../times-compare-by-the-microsecond.md) covered only timestamps.

**Fix.** It covers every type that holds nanoseconds since a moment (`Microseconds.holdsNanoseconds`). Cutting the values when they are stored or cast would have changed what HTTP clients read.

**Test.** Eleven new cases of `MicrosecondKeysTest` failed before the fix.
