# Pacing one tenant's heavy queries

**Problem.** While one tenant kept 32 heavy queries running, the others' p99 was 35 times its usual at the reference load. The target is twice.

**Cause.** Each such query costs 35 to 500 ms, in pages and scans that are too small to count as large on any node. Half of them name a farm, so they pass as small at the door too.
The queues are fair, but the cores are full: a node's loop waited 1.6 ms for a core at each wake-up, and a write has about six hops. The door's own aim, that four requests in five are under 40 ms late, was met all along.

All figures are single runs at a fifth of the reference load, with an hour stored, on four cores that it keeps 55% busy. Other work ran on the machine's other cores. The usual p99 was 35 to 60 ms.

## Priorities of threads

These were set from outside on one running cluster, for 14 s each and in this order, so later rows had warmer caches.

| Workers, compilers and the collector's marking get | Others' writes, p50; p99 in ms | Heavy answers |
|---|---|---|
| No change | 40; 365 | 343 |
| Slices of 30 ms, so that a waking loop goes first | 34; 185 | 409 |
| No change, but loops get slices of 0.5 ms | 29; 270 | 663 |
| Long slices, and eight steps of niceness | 17; 121 | 765 |
| `SCHED_IDLE`, for workers alone | 13; 136 | 696 |

Even idle priority left three times the usual p99, since loops also work for such queries. And a starved Java thread holds up every collection of its node, just when a recovery fills the cores. None of these was built.

## Pacing at the gateway

Storage nodes now report each scan's cost, and the gateway spaces a greedy tenant's heavy queries by it. [The manual](../docs/reference/overload.md#heavy-queries) has the rules.

| | Others' writes, p50; p99 in ms | Their farm queries | The tenant's own dashboards, p50 | Heavy answers a second |
|---|---|---|---|---|
| Before, 25 s and 14 s | 34; 264, and 40; 365 | 23; 272, and 30; 352 | 383 and 195 | 26 and 25 |
| Shapes ignore all digits, 30 s | 6.9; 250 | 4.5; 214 | **4,719** | 4.5 |
| As built, 30 s, twice | 12; 381, and 9.2; 222 | 7.6; 471, and 5.2; 114 | 47 and 11 | 6.6 and 8.5 |

**The medians came back, and the p99 of so short a run did not.** The first two to four seconds are as bad as before, since 32 queries of unknown cost enter together. After that a second's p99, the tenant's own requests included, was mostly 60 to 130 ms.
The spikes that remain are probably single queries that build a field's minute totals, for which no scan rests.

## Wrong guesses

- **"Numbers in a text are values."** Fields are named `f12` and `f13`, so a tenant's dashboards shared a shape with its heavy queries, and waited behind them. Digits in names now count, and only queries that are dear beside the tenant's other heavy ones wait.
- **"A control loop can start open."** A minute's p99 is decided by its worst 0.6 s. The pace starts slow instead.
- **"Time at the door is cost."** After a fault every request is slow. Cost is what the nodes report, and a tenant is paced only if it has most of it.
- **"Then no recovery is paced."** In a simulated blackout the largest tenant caught up last, had most of the cost, and was refused. Pacing now waits for 15 s after trouble that no greedy tenant explains. The figures above are from before that rule.

Not built: a limit on how many nodes one heavy query asks at once, and on how many queries of an unknown shape may start together. Those would attack the spikes and the first seconds.
