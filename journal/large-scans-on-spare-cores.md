# Large scans on spare cores

**Problem.** A large scan already used all of its node's cores, in fair turns of a millisecond. But a tenant's scan runs on every node of a host at once, so the nodes' loops waited for cores.

**Decision.** Once a scan has used its free time, it rests between turns by the same measure of crowding that paces background work. It rests only while live requests arrive, or a lone query would slow itself.
Threads of low priority were not tried: a starved one would hold up every collection, and with that the loop.

## Result

Four storage nodes, one gateway and three disk nodes had eight cores, and held 10.8 million rows. One turbine's hour was asked for 150 times a second, while a client repeated a query of the whole tenant.
Each build ran once, with two phases of 6 s for each row.

| Beside | Small p50, ms: without, with rests | Small p99, ms | The large query, s |
|---|---|---|---|
| Nothing | 2.9, 2.4; 2.7, 2.1 | 5.5, 3.9; 5.6, 4.1 | |
| Ramps by `lag` | 5.6, 4.1; 2.4, 2.1 | 25, 25; 19, 11 | 0.11; 0.20 |
| Each farm's median | 6.0, 5.4; 3.7, 3.7 | 163, 130; 74, 188 | 0.14; 0.17 |
| Both, and a join | 11, 11; 6.6, 4.0 | 143, 166; 252, 105 | 0.31; 0.34 |

Rests bring the small queries' p50 most of the way back, and cost the large query up to twice its time. **Their p99 still misses twice the usual.**

Beside a median, the first guess was the decoding of 14 MB of values as texts on the gateway's loop. Sending them as numbers took the median from 0.19 s to 0.14 s, and left that p99 where it was.
The gateway's collections then took 30 to 100 ms, about as long as that p99. It holds those values in about five copies, so fewer copies are the next thing to try.

## Resting sooner, and yielding

These are single runs of `tallow bench tenant --beside` in the same shape, after percentiles had lost their copies on the gateway. The usual p99 was 3.7 to 5.9 ms.

| Small p99 in ms, beside | `lag` | Median by farm and minute | Median by minute |
|---|---|---|---|
| Rests of 8 times the crowding squared, as above | 14 | 14 | 43 |
| No rests; `Thread.yield` every 0.1 ms | 62 | 129 | 167 |
| No rests; the same every 0.9 ms | 73 | 37 | 256 |
| The first, with heaps touched in advance | 16 | 13 | 13 |
| Rests of 24 times the crowding, with heaps touched in advance | 11 | 11 | 11 |
| The same rests, without huge pages | 12 | 14 | 11 |
| The same rests, with default heaps, in a later run | | 73 | |

Yielding was expected to hand the core over at once, and did far worse than resting. The rests of 24 times were chosen. **The p99 still misses twice the usual.**
Storage nodes' collections take 3 ms, and a tenth of them 7 ms or more. A gateway's longest pauses were nearly all system time, which fits first touches of memory on that virtual machine.

Beside a join with 15,000 assets, the p99 was 85 to 144 ms with either kind of rest. A profile showed the gateway sorting those rows on its loop for over 30 ms. A worker now does that, which was not timed.
The loop still encodes the table once for each lookup and node.
