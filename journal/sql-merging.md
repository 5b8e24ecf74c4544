# What runs on the gateway, and how it sorts

**Problem.** Operators' results have thousands of rows, and their queries read millions. Whatever the gateway does by
row must be cheap, and as little as possible should reach it.

**Pushing down.** The binder keeps a query open as a table, its conditions and some expressions, until a clause forces
a step. So a filter or an aggregate outside a plain subquery or `WITH` still reaches the scan. Every fixed-width bucket
(`date_bin`, `date_trunc`, `time_bucket`, Grafana's `floor(extract(epoch ...))`) becomes one `Bucket` node, the only
form that the engine has to recognise.

Timing many query shapes over 3 million rows (4 cores of a busy shared machine) showed where that was not enough:

| Query | First version | Then | Change |
|---|---|---|---|
| `DISTINCT ON (turbine) ... ORDER BY turbine, time DESC` | past the memory limit | 36 ms | Storage nodes send each series' last row |
| `ORDER BY power DESC LIMIT 10` | 1,350 ms | 470 ms | A heap in place of a sort. Regions have since taken over the cut. |
| Sum by farm and Berlin day | 236 ms | 77 ms | Remember a zone's offset until its next transition |

The first needed care: `last()` skips nulls and a row does not, so each column also sends whether it was null. Grouping
by the user's keys instead of by series would be cheaper still, but could mix columns of two series that tie in time.

**Sorting.** Keys are mostly tags and buckets, with few distinct values. The sorter orders only the distinct values of
each key, by radix, and places rows by counting, last key first. Against a merge sort of row numbers with the same
comparator (a throwaway benchmark; warm, p50, shared machine):

| Rows | Merge sort | Distinct values and counting |
|---|---|---|
| 7,200 by minute and farm | 861 µs | 102 µs |
| 6,000 distinct turbine names | 2,254 µs | 644 µs |
| 1,000,000 random doubles | 541 ms | 245 ms |

We expected it to lose when every value is distinct. It did not.

**Percentiles are exact,** and so run on the gateway over raw values, within its memory limit. A mergeable sketch would
scale further, but could not be checked against PostgreSQL, and `percentile_cont` promises an exact answer.

**Confirming the schema (S5).** An error such as "unknown column" may come from a stale catalog. Asking the coordinator
would turn every such mistake into a 503 while the coordinators are away. The engine instead sends one region a scan
of no time range. Only an unknown table and listings ask the coordinator.
