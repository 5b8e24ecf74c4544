# A longest gap

**Problem.** A turbine gave 2,000 kW for an hour, was silent for ten, and gave 2,000 kW for another. `integral` reported 24,000 kWh where 4,000 had been measured, and a user could neither ask otherwise nor see that it had happened.

**Decision.** One function, `Span.covered`, says for how long a sample's value runs towards a later time. The owners' spans, the time between spans and a window's frame all ask it.
A span now also counts its covered nanoseconds. `coverage` is the sum that the mean already divided by, so beside an integral with the same arguments it costs no second scan.

| Question | Chosen | Rejected |
|---|---|---|
| The mean where no time counts | NULL, so that it always equals the integral over the coverage | The mean of the lone samples, as without `max_gap`. An owner's span keeps only its first and last value, so owners and gateway would disagree, or each span would need a sum and a count. |
| `coverage` of a silent bucket | Zero | NULL, as for other aggregates. `HAVING coverage(...) < '50 minutes'` would then miss the hours with no sample at all. |
| The search for the samples next to the range | It ends at `max_gap`, as an argument of `NearestRows` | Narrowing the scan's times. The search begins with last values, and those are cheap only without an end. |
| The sample after the range, for `'locf'` | Sought at any distance, as before | Ending at `max_gap` too. A forecast lets a value hold beyond the present, so the answer would depend on where the range ends. |
| Before cluster version 6 | Refused, after a fresh look at the catalog | Running on the gateway, which needs no new message. A view could then be stored that a gateway of 0.5.1 cannot read. |
| The shapes that are allowed | Unchanged | Allowing more with `max_gap`. A value would still be held into hidden time, only for less long. |

Only the chosen options were built.

## Cost

One process on nine cores of a very busy machine, with 6.1 million rows of 2,000 turbines, a quarter of which have no outages. The forms were sent in turn. Each figure is the median of three rounds' medians, in ms, with their range.

| Integral over | 0.5.1 | Plain | With `max_gap` | With `coverage` too |
|---|---|---|---|---|
| One turbine, 50 minutes | 3.4 (3.1-3.7) | 2.6 (2.4-2.6) | 2.7 (2.6-2.9) | 2.7 (2.7-3.0) |
| A farm, by minute | 8.5 (8.2-8.6) | 7.5 (7.5-7.6) | 7.7 (7.7-7.8) | 7.9 (7.9-8.0) |
| The fleet | 40 (39-43) | 46 (38-47) | 41 (39-45) | 43 (40-45) |
| A farm's grouped subquery, on the gateway | 225 (218-242) | 226 (226-238) | 286 (272-360) | 278 (228-421) |
| The fleet's last minute, with a filter that no earlier row passes | 42 (39-43) | 26 (18-27) | 14 (12-19) | 17 (13-18) |

The gateway's row is a quarter slower with `max_gap`. It was not profiled, and a plain `sum` took between 27 and 126 ms in the same rounds.

## Checks

`PlainSignal` goes through a series step by step, and is the reference of all these checks but the last. Each was run against planted faults:

| Check | A gap of exactly `max_gap` is dropped | The search ends at half of it | Plans lose it |
|---|---|---|---|
| `MaxGapModelTest`: seven sources and windows, beside corrections, a split, failovers and expiry | Caught | Caught | Caught |
| The simulator's tenants | Caught | Caught | Caught |
| `WritePathsTest` | Caught | Missed | Caught |
| The questions of `tallow check control-room`, in the simulator | Missed | Caught | Caught |
| `StatementPairsTest` | Not run | Not run | Caught |

`LimitProductsTest` asks for 600 coverages at once. It lost a storage node when the weigher's batches were made 64 times as large and left uncharged.

**What failed.** A window function binds its arguments early, and took `max_gap =>` for an unknown expression.
