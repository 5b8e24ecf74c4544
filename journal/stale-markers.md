# Stale markers

Prometheus ends a series by sending one special NaN. Tallow dropped it, so the manual's query for current values went on showing the series for five minutes.
A model-run outside test found a turbine in the states `fault` and `running` at once, since its exporter gave the state as a label.

| Store the marker as | Result |
|---|---|
| A NaN in `value` | `sum`, `avg` and `max` over that time become NaN, in materialized views too |
| That NaN, which `last` returns and other aggregates skip | The old query would work unchanged. But `last` of a bucket would lose the series' final sample, and every aggregate and digest would need the exception. |
| A field `stale` | Each table needs a schema change at its first marker, which `auto_create = false` refuses. A label may have that name too. |
| A row in a table of its own | Doubles the regions, and needs a join and a matching TTL |
| A row whose `value` is NULL | Chosen. Aggregates of values already skip it. |

Only the first two let the old query stay, and both change an aggregate of values. So the manual's query now keeps the series whose latest row has a value.
`count(*)` and `max(time)` do see a marker. A program that counts samples should use `count(value)`.

A marker asks for its table and labels as a sample does. If it were dropped where they are missing, a gateway with an old catalog would lose it.
It is dropped if `value` has a default, which would pass for a sample, or is `NOT NULL`.

`CollectorsTest.aSeriesThatPrometheusHasEndedIsNoLongerCurrent` runs the manual's query against a real Prometheus. Without stored markers it gave both states.
