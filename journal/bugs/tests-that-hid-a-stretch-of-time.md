# Tests that hid a stretch of time

**Found by.** Model-run outside tests of recent fixes and of the connectors.

**Symptom.** With `'locf'`, `nullif(CASE WHEN day THEN power ELSE 0 END, 0)` gave 886,438 kWh for 2,400. One day's prices in an as-of join, or in a `LEFT JOIN` by the hour, also held the day's last value to the end of a longer range. A tariff for the hours 0 to 5 and 6 to 23 was refused, though it hides nothing.

**Cause.** The checks looked for known harmful spellings, and any end of the range satisfied them.

**Fix.** [One rule](../no-test-of-time-picks-samples.md) judges every test of a time.

**Test.** `HiddenTimesTest`. Before the fix, 31 of its 33 harmful queries were not refused, and 12 of its 33 harmless ones failed.
