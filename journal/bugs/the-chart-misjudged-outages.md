# The chart misjudged outages

**Found by** a model-run outside test of the connectors.

| Symptom | Cause | Fix |
|---|---|---|
| A stopped table looked alive through a view of its last hour | The console searched the statement's text for `now()` | The binder notes that the clock was read, and the reply says so |
| A live table had "no data" when its times were shifted back | The axis took the scan's range, whatever the result's times were | `TimeOrigin` allows that only for stored times and their buckets |

**Tests.** `ConsoleChartTest`.
