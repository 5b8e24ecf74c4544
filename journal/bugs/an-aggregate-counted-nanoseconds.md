# An aggregate counted nanoseconds

**Found by** an outside test of drivers.

**How it showed.** Over PostgreSQL's protocol, `SELECT DISTINCT time` listed one time where `count(DISTINCT time)` gave two. `array_agg(k ORDER BY time, k)` sorted otherwise than `ORDER BY time, k`.

**Cause.** Groups and sorts [go by the microsecond](../times-compare-by-the-microsecond.md), but an aggregate's own did not.

**Fix.** `MicrosecondKeys.within` applies the same rule, and counts the keys of the aggregate's groups among the tags that keep a time exact. A row in `count(DISTINCT (a, b))` has become text before those keys are known. It stays exact, as in 0.6.0, since cutting it blindly would merge a series' events.

**Test.** Three new cases of `MicrosecondKeysTest` failed before the fix.
