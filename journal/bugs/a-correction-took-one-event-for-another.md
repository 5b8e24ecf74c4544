# A correction took one event for another

**Found by** two model-run outside tests. It came with [the rule on microseconds](../times-compare-by-the-microsecond.md).

**Showed.** Over PostgreSQL's protocol, `DELETE FROM log a USING log b WHERE a.at = b.at AND a.id > b.id` also deleted a distinct event 800 ns after another. An `UPDATE` of assets by a join to each breaker's latest event stored the event before it.

**Cause.** `AmbiguousTimes` looked only at the times in the changed table's key, and these tables have none. Looking at fields too is not enough: the `DELETE` makes just one change in that microsecond.

| Option | Verdict |
|---|---|
| Refuse every change that an exact comparison would not make | A driver could not correct the row whose time it has read |
| Compare exactly unless one side is a whole microsecond | Misses the commonest case, a collector that adds 1 ns to a whole time |
| Refuse if any table that is read has two times in one microsecond | Different series often do, and it scans whole tables |
| **Refuse an inexact match of two columns that both have nanoseconds** | Chosen. Matching by the microsecond exists for a driver's copies, and those have none. |

**Fix.** `JoinedNanoseconds` binds the statement a third time, so that only constants match by the microsecond. If two columns with nanoseconds can meet, and the statement makes a change that this binding does not, it is refused.
`AmbiguousTimes` now also covers times outside the key, and a row with two partners in a table without a time.

**Tests.** `NanosecondsTest.aCorrectionNeverTakesOneEventForAnother` and `aCorrectionMatchesTwoTablesWithNanosecondsOnlyExactly` failed before. `MicrosecondModelTest` has the new rule.
At first that model accepted either a refusal or the right result for some inexact joins. It now tracks which stored nanoseconds a source reads, and demands one outcome. It draws a source again if only a filter above a group, a union or a window removes all of them, since the planner is free to move that filter or not.

**Cost.** A correction that compares two stored times scans those columns once more, under its own filters. If two have nanoseconds, the gateway also groups all its changes under both bindings.
