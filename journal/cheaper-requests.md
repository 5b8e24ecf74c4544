# Cheaper requests on nodes that are always cold

## Problem

The reference load should fit in 8 cores. Version 0.1.0 needed 10.4, and with fair queues, memory budgets and witnesses it needed 12.0.
A storage node wakes about 120 times a second, for 250 to 300 µs each time, and finds its caches empty. Its profile is flat.

| A storage node's time, at scale 0.15 (d274277) | % |
|---|---|
| Netty's loop and pipeline, its buffers, our framing | 22 |
| Sleeping, sending and receiving, in the kernel | 17 |
| Decoding and encoding columns, for flushes and scans | 12 |
| The message codec | 7 |
| Garbage collection | 5 |
| Fair queues and the memory budget | 2.6 |
| Witnesses and relays | 1.9, and 3 for the pulse's own thread |
| Timers | 0.8 |

We had suspected the fair queues, and the five timers of each query. They were not the cost.

## Method

The machine was shared, with a load average of 20 to 80. So the variants ran at the same time, as clusters of scale 0.1 with 8 storage nodes,
under one seed, and each thread's processor time was read for 40 to 50 s. Each pair ran once. On a calm machine, loops that a change did
not touch agreed to 2%. On a crowded one they differed by a fifth, and such runs are left out or scaled as stated.

## What was kept

| Change | Before | After |
|---|---|---|
| The third replica rests: batches every 400 ms, and no S13 rounds | Disk nodes 0.195 cores, 2,400 wake-ups a second | 0.170 and 1,810. Storage loops did not change. |
| Generated accessors in place of method handles | The codec takes 7.3% of a storage node | 3.1 to 4.0% |
| One handler that frames, on eight buffers that the loop keeps | Netty, buffers and framing take 21.7% | 18 to 20% |
| An index of column names | Binding a query of 1,000 fields takes 6.7% of a gateway, 10 ms at a time | Out of the profile |
| Less inlining by the optimizing compiler, where nodes outnumber cores | The gateway's compiler 0.080 cores, its loop 0.123 | 0.022 and 0.130 |
| Storage nodes compile after 40 calls, not 200 | 7.4% of their time is interpreted | Not measured apart from noise |
| Minute summaries get a third of the cache's size, not an eighth | Storage workers 0.30 cores | 0.23 as measured, and 0.20 when scaled by the gateways' loops |

Three-copy ingest on 4 cores went from 19.8 to 28.6 million samples/s for wide rows, and from 3.3 to 3.7 for narrow ones, in one run each.
Only the later build had the start-up cache, so not all of that is due to these changes.

The resting replica has a price. A request that meets a slow replica waits 3 ms, or 8 ms for a write, before the third is asked. For
400 ms an acknowledged write has only the two copies that S10 promises, so a seal more often has a tail to copy. With one patience of 3 ms,
writes on the clock's tick would mostly wake the third replica, just when the cores are full.

## A small cluster hid the largest cost

At scale 0.1 the storage nodes used 0.35 cores, which promised 3.5 at full size. They used 6.6 there. We blamed shared caches and
hyperthreads. The main reason was the benchmark's scaling: a tenth of the queries go to tenants a tenth as large, so whole-tenant queries cost each node a
tenth of what they cost at full size. With 20 such queries a second and a full hour stored, the small cluster's storage nodes used 0.77 cores.

That load showed that the summaries did not fit. One takes about 4 KB, a node has 750 turbines with 10 fields, and an eighth of its cache
was 16 MB. Each miss decodes an hour of one series.

## What was not kept

| Tried | Result |
|---|---|
| Only the quick compiler, for all roles | 3% less in the second minute. The gateway's loop took 40% more, a disk's 49%, and p99 doubled. |
| The optimizing compiler for storage nodes too, with less inlining | Second minute: 0.43 cores against 0.36. Sixth minute: 0.37 against 0.33, with the loop no faster. |
| A gateway passes large writes one at a time while another tenant's small ones are slow (1b4ad586) | Beside a backlog, other tenants' p99 went from 157 to 124 ms for writes and from 117 to 96 ms for small queries. The backlog took 17 s, not 12. One run each, half an hour apart on a crowded machine. |
| More inlining by the quick compiler | The loop took 2% less, and compiling 80% more |

Considered and not built:

- **One object and one Raft entry for many flushes.** Objects are 8% of a disk node, and all coordinators together use 0.7 cores. That did not pay for a new layout.
- **Local sockets between the nodes of a host.** Sending is 6% of each role, much of it the wake-up, and in a real cluster few peers are local.
- **A pulse and probes that do not wake the loop.** Timers cause about 50 of a storage node's wake-ups a second, and an estimated 0.5 cores in all. They set how soon a fault is found.
- **Several loops in a gateway.** At the reference load a gateway's loop is busy for a quarter of the time or less, and parsing runs on its workers.

## What is left

Writes on the tick set the tail. At scale 0.25 on ten cores they had a median of 10 ms and a p99 of 23 ms, and all other writes 2 and 10 ms.
Small queries that met the tick had a p90 of 10 ms, and the others 3 ms. A fair queue cannot help them, since they wait for a core or behind other sockets
before they reach it.

One run at scale 0.25 on ten cores (1265721), beside a machine load of 90, missed two more limits:

- **A backlog** was stored in 12 s, but other tenants then had a p99 of 157 ms for writes and 117 ms for small queries, against 28 and 20 before it.
  Each node's queues are fair, and none of them sees that the backlog fills the cores and the disk that all nodes share. The limit of 60 s leaves room for pauses between its writes, which were not tried.
- **A cold start** under load was calm after 22 s. The requests of the 15 s without service all came back at once, and 36,000 tries were refused for want of processor time.

## Flags side by side

One cluster at the reference load on 16 busy cores, with other flags on each of its eight hosts. The figures are thousandths of a core, over 30 s of its third minute. Hosts' loads differ by about a twentieth.

| Flags | Gateway: loop; workers | Disk: loop | Ten storage nodes: loops; compilers |
|---|---|---|---|
| As they are, on two hosts | 336, 329; 140, 131 | 175, 170 | 540, 580; 18, 23 |
| The serial collector, whose barriers are smaller | 329; 130 | 174 | 553; 13 |
| Both compilers | 259; 77 | 127 | 510; 291 |
| Twice the inlining | 325; 111 | 169 | 542; 34 |
| A third of the inlining | 377; 162 | 170 | 679; 11 |
| The start-up cache relocated, and so not shared | 344; 122 | 187 | 586; 11 |
| No huge pages | 360; 128 | 192 | 630; 14 |

Only the optimizing compiler matters, and only for gateways and disks. Pinning each storage loop to one core saved nothing (3.82 cores against 3.79), so a core's own caches do not survive between wake-ups either.

A sixth of all parsing was the JDK's slow conversion of floats. The library falls back to it for decimals that are exact in binary, as widened 32-bit values often are. Those now take one division.
