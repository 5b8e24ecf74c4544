# Groups and sorts disagreed with comparisons of times

**Found by** a model-run outside test.

**Showed.** Over PostgreSQL's protocol, with three series in one microsecond, a table joined to its own `GROUP BY time` had 9 rows for 3. Paging by `(time, turbine) > (...) ORDER BY time, turbine` missed 44 of 1,000 rows, and repeated 38.

**Cause.** [Comparisons go by the microsecond](../times-compare-by-the-microsecond.md), but keys of groups and sorts were exact.

| Option | Verdict |
|---|---|
| Compare exactly where both sides come from stored nanoseconds | That is the tracing which the rule replaced, and paging sends its time through a driver. |
| Make each key its microsecond | `INSERT ... SELECT` would lose nanoseconds even where no two times are close. |
| **Cut the key, and show the latest time of each group** | Chosen. Set operations already do that, and nothing changes unless two times share a microsecond. |

**Fix.** `MicrosecondKeys` cuts the keys of `GROUP BY`, `DISTINCT`, `PARTITION BY` and `ORDER BY`. Beside all of its table's tags a time stays exact, so no copy merges the events of a series. "The latest row of each" stays exact too.
A correction whose groups would merge two events is refused by the existing rule. Storage nodes now stop early for a first sort key that is a bucket of the time, or each page would have read the rest of the table.

**Limit.** A series with two rows in one microsecond still joins to both of its own groups, as it does to both of its rows.

**Tests.** `MicrosecondKeysTest` and `NanosecondsTest.pagingByTimeAndTagReadsEachRowOnce` failed before. Six new cases of `MicrosecondPlansTest` require the same scans as without the rule, and one of them caught a range that no longer passed a window.

**Cost.** On a busy machine, with three runs of each build in turn, 150,000 groups by `time` took 63 to 75 ms, and 36 to 55 in 0.6.0. A page of 100 from a million rows took 14 to 19 for 11 to 17.
