# What the first fixes of 0.6.0 cost

## Question

The stored time, the stamps and the one budget for background work all touch every request or flush. Did they make the reference load dearer?

## Runs

0.5.1 (ea2d7332) and 4ad04eb1 took turns on a quiet machine with 32 cores. Only two minutes were stored, so the figures do not compare with the targets, which are for an hour.

```sh
tallow bench fleet --seed 72 --connections 64 --stored 120 --warm-up 45 --duration 25 --fault kill:host --repeat 2 --fault-gap 5
```

| | 0.5.1 | With the fixes |
|---|---|---|
| Busy cores | 9.11, 7.64, 9.33 | 8.14, 8.69, 8.18 |
| Queries given up, whole run | 1,515, 30, 270 | 419, 679, 61 |
| Blind time of the first kill, s | 1.34, 1.25, 1.28 | 1.10, 1.28, 1.24 |
| Of the second, s | 1.42, 0.89, 1.17 | 0.87, 0.87, 0.79 |
| Wrong answers, of about 120,000 checked | 0, 0, 0 | 0, 0, 0 |
| Seconds that the cores waited for their host | 71.3, 3.1, 8.0 | 3.5, 5.5, 1.8 |

The ranges overlap, so these runs show neither a cost nor a gain. The steady p99 was lost to a wrong filter on the output, whose table rows begin with `| `. So the budget's effect on tails at full load is unmeasured.

## Source

The seven classes of fixes were meant to remove more source than they added. They added 539 lines more than they removed, counting the fixes of what outside tests then found.

| Class | Added | Removed |
|---|---|---|
| Rolling only from 0.5.1 | 804 | 840 |
| One stored time | 1,467 | 975 |
| Accepting a loss | 1,230 | 580 |
| Shapes of time-weighted aggregates | 1,255 | 2,670 |
| Microseconds | 921 | 974 |
| Faults of backups | 447 | 231 |
| Small rules | 1,050 | 365 |

The guess that most would be deletions was wrong. Where a fact had been inferred, recording it took a format, a reader for data without it, and a refusal.
The backups' passes stay for as long as version 5 does, and are the largest deletion still to come.

## A script whose premise no longer holds

One earlier check cuts a gateway from a lone coordinator, and waits for its lock to pass to another client. It now waits for ever, because the gateway reaches the leader through another node.
In one trial, the second client was refused the lock after 20 s, and the first committed while the link was still cut.
