# A time of day missed its row

**Found by** an outside test of drivers. It is open.

**How it shows.** A driver reads a `TIME` field that a collector has written with nanoseconds, or `time::time`. That value finds no row in `= $1`. 0.6.0 does the same.

**Cause.** The [rule of microseconds](../times-compare-by-the-microsecond.md) covers only timestamps.

**The attempt.** We let the rule's comparisons, groups and sorts cover `TIME` (f4e086c92). Eleven shapes of query became right. A tester of that change then showed worse faults:

- A `DELETE` took every row of the microsecond without `21000`, since the checks of corrections still knew only timestamps.
- A stored join to groups gave nine rows for three.
- Text becomes a `TIME` by rounding, as in PostgreSQL. So `array_remove` changed other elements, and a constant with nine decimals deleted the row of the next microsecond.

The first two need only the same widening. The third needs `TIME` to be read from text in another way, which changes what inserts store. A missed row is the lesser fault, so the change is undone.

**Test.** `MicrosecondKeysTest.aTimeOfDayThatADriverHasReadFindsItsRows` is expected to fail.
