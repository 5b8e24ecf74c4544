# The burst on the tick

**Problem.** Write p99 is about 30 ms, where 20 is required. A quarter of the collectors send on the clock's tick, so p99 is nearly the time that their burst takes. **Nothing tried here has shortened it,** though [a later experiment](shortening-the-burst.md) found two small gains.

## The reference load

Two builds took turns on a quiet 32-core machine, with `tallow bench fleet --stored 120 --connections 64 --duration 41`, about two minutes after their start.
So **only two minutes were stored, and regular flushes had hardly begun**. The third pair kept its files in memory. The host was crowded during the first run.

| | 6f7b70dd | Later build |
|---|---|---|
| Busy cores | 11.7, 8.24, 6.94 | 6.03, 5.98, 5.94 |
| Of those, storage nodes' loops | 4.22, 3.02, 2.82 | 2.55, 2.57, 2.60 |
| Gateways | 1.96, 1.36, 1.27 | 1.32, 1.31, 1.37 |
| Write p99, ms | 111, 45, 28 | 30, 30, 30 |
| A farm's query, p99 | 57, 11.1, 10.3 | 9.5, 9.3, 11.1 |

The later build has [cheaper calls](cheaper-calls-and-tls.md) and [confirmation at the gateway](confirming-at-the-gateway.md). Most of its gain is in flushes, disks' files and coordinators, and so comes from other changes of the same hour.
Its first run loaded its history in 45 s in place of 11, and gave up 205 queries, with 503s for overload, before the measured part. The cause was not found.

## Where the burst waits

A throw-away build counted each stage of a write by the millisecond after the tick. These are the times by which half and nine tenths of the burst had passed, in the later build.

| | On a disk; 260 writes | In memory; 290 writes |
|---|---|---|
| The gateway has the body | 2, 3 | 2, 4 |
| It is parsed | 4, 9 | 5, 11 |
| It is sent | 6, 11 | 7, 13 |
| The owner has it | 8, 13 | 9, 16 |
| A disk has the entry | 12, 22 | 12, 22 |
| The disk answers | 18, 26 | 14, 23 |
| The client is answered | 21, 28 | 18, 24 |

We had guessed at the disk, and then at the generator. But p99 is the same without a disk, and the generator has sent nearly everything within 4 ms.
Every hop takes 2 or 3 ms, which suggests waits for a core. Of the queries that took over 7 ms at their gateway, only a fifth to a quarter met the burst.

## Tried

In a C program, one thread woke 30 others for 0.5 ms of work each, on twelve cores. They finished after about 4.1 ms, but after 1.8 when each was pinned to a core. So the kernel does place a burst badly.

One cluster at 30% of the load, on ten cores with its files in memory, then changed its settings every few seconds for 160 s. The machine's other cores were overloaded. The figures are quartiles of each second's p99, in ms.

| Setting | Lower | Median | Upper |
|---|---|---|---|
| No thread pinned | 24 | 34 | 45 |
| Each storage loop on one core | 26 | 33 | 49 |
| On two | 26 | 39 | 58 |
| Gateways' and journals' loops on one core each | 25 | 42 | 59 |
| All of those on one core each | 25 | 38 | 72 |
| Small appends wait for the entry under way; they do not | 26; 25 | 38; 35 | 59; 50 |
| Messages leave at the end of a turn; at once | 27; 25 | 39; 32 | 58; 54 |

No difference stands out from that noise, so none was kept. The last two would also cost more under many small writes. All deserve a run on a quiet machine at full size.

## 60,000 small requests a second

[That test](a-write-at-its-gateway.md#60000-small-requests-a-second) was run once more, and stored 47,700 writes a second with a p99 of 388 ms. A write took 64 µs on its gateway, 33 on its owner and 27 on the disks.
That is half of the twelve cores, and three quarters of a core for each gateway. The generator has one thread, and may be the limit.
