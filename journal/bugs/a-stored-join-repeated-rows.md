# A stored join to groups repeated rows

**Found** before the release, as a limit of [the fix that keeps a stored query's keys exact](groups-by-the-microsecond-merged-events.md).

**Showed.** Over PostgreSQL's protocol, `CREATE TABLE AS` of a table joined to its own `GROUP BY time` stored six rows for four, where two series shared a microsecond.

**Cause.** The groups were exact, and the join matched by the microsecond.

| Option | Verdict |
|---|---|
| Compare exactly in every stored query | A driver's copies would lose their partners. |
| Compare exactly if both times come from one column | Other tables still repeat. The groups of one series would no longer meet the rows of another. |
| **Cut the keys of the groups that a join looks up by all their keys** | Chosen. The statement stores what its `SELECT` shows. |

**Fix.** `JoinedKeys` follows each join's equalities down to such groups. Two cases stay exact, since cutting would drop events: keys that have all the tags of their table, also behind a union, and a join that picks rows of the groups' own table by an aggregate. The second compares its times exactly.

**Tests.** `NanosecondsTest.aStoredJoinToGroupsRepeatsNoRow` and `aStoredJoinMergesNoEventsOfASeries`.
