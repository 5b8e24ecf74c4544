# The console shows untrue things

**Found by** a model-run outside test in a browser.

| Symptom | Cause | Fix |
|---|---|---|
| A live table under `LIMIT 100` had "no data in the last 43.5 min" | `TimesRead` looked through limits | It stops at them |
| A stopped table looked alive through a grouped subquery or in local time | The axis ended at the last row, in silence | More kinds of plan give their range. Otherwise a note says where the chart ends. |
| A link to one database showed another's result | A tab was reused by its text alone | Its database must match too |
| Refresh repeated `pg_cancel_backend` | `/sql/query` took it for a query | It does not |
| A materialized view had no TTL, and its time was called a field | The listing knew only plain views | It shows the TTL, and no roles for any view |
| So had one under a limit within a join, or a filter on `row_number` | The search went on to the join's other side, and through the window | Any cut of rows that have a time ends it |
| A failover of 4 s was "48.2 s, maybe longer" | A new leader's estimate was shown as a lower bound | Such a length is "unknown", beside the known recovery |
| A saved CSV had unexplained apostrophes | Only the manual told of them | The page does too |

**Tests.** `ConsoleChartTest`, `ConsolePartialViewsTest` and `ConsoleEditorTest`, for all but the last.

## Later finds

| Symptom | Cause | Fix |
|---|---|---|
| A shifted or limited branch of a union had "no data" | The page compared lines by their last times, and `TimesRead` looked only at a union's first branch | A line is called silent only if the gateway sends `Tallow-Times`, which needs stored times and one range in all branches |
| Each change that succeeded raised "Errors a second" | The reply that a statement is no query was counted as a failure | It counts as an answered query |
| "The gateway does not answer" left open whether a change had run | The first request, which can change nothing, had failed | The page adds that no change was sent |

`ConsoleChartTest` and `ConsoleEditorTest` hold these.
