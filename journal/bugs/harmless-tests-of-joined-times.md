# Harmless tests of joined times

**Found by.** A model-run outside test of the queries.

| Symptom in an integral | Cause | Fix |
|---|---|---|
| Hourly prices with `p.time <= now()` were refused | Only `<` and `>=` between buckets give an edge of the time | A bound that the whole range passes is allowed |
| An as-of join with a tolerance in `WHERE` was refused | The partner's time did not count as a time of the row | The test is judged as it is in `ON` |
| Grouped prices that repeated the range gave 200 for 4,800 | A repeat below a group stayed, and hid the sample before the range | It is dropped if it lies between two groups |
| So did a `LEFT JOIN` that repeated a subquery as its start | The two copies were different columns | `SameSubqueries` compares them under the same ids |

**Test.** `HiddenTimesTest`.
