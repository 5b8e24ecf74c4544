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
