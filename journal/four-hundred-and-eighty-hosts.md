# 480 hosts

**Question.** Deputies were built after a run on 960 hosts collapsed, and had since run on 300. Stand-ins hid that collapse, so only real hosts could show whether 0.6.0 holds at a larger size, and what breaks first.
We asked for 989 machines and could get 500. So this is one run on 480 hosts with 15 generators, and it says nothing about 1,000.

Commit deac80b1e ran `bin/many-hosts` with `--hosts 480 --stored 120 --steady 90 --ramp 40` and TLS: 12 million samples/s, 85 million series, 36,000 regions and 3,750 schema changes a minute. It cost 262 core-hours.
A kill stood for the loss of power. The machines differed in speed, and their network ran in tunnels on their own cores.

**The cluster formed in half a minute and had no storm of leaders. None of 4,253,323 answers was wrong.**

| | [300 hosts](three-hundred-hosts-again.md) | 480 hosts |
|---|---|---|
| Blind, s: a host | 1.5 | 1.25 |
| A rack of 20 | 2.7 | 2.5 |
| The leader | 7.9 | 3.4, of which its death explains 1.2 |
| A blackout, from the restart | 71 | 50 |
| Write, p50 and p99 in ms | 21, 283 | 14, 109 |
| Schema change, p99 in ms | 1,884 | 336 |
| Failovers of nodes that were not struck | 11 | 20 |
| Processor time a sample; the leader's loop is busy | 7.2 µs; 28% | 6.1 µs; 26% |

The two runs had different machines, so the differences are not gains. Neither became calm, which needs a p99 under 100 ms.

## Where the time went

An outside review made this table from the logs. A phase gives the time until half, 90% and all had finished. The blackout's times count from the restart.

| Phase | Limit | Half | 90% | All | The hosts' time, up to the 90% | Why the last were last |
|---|---|---|---|---|---|---|
| **A write,** ms | 6 | 14 | | 109 (p99) | Programs 12%, kernel 15%, stolen 5%, idle 67% | Other guests stole their cores |
| **The leader dies,** s: a new one leads | | 0.32 | | | | |
| Probes end | | 0.7 | 1.1 | 1.2 | | |
| **A blackout,** s: storage nodes listen | 4 | 8.5 | 11.3 | 16.5 | Programs 58%, kernel 28%, idle 9% | Processor time |
| Failovers commit | 4 | 10.3 | 14.0 | 21.5 | The leader's loop is 70 to 86% busy | They started late |
| First orders arrive | 4 | 14.6 | 15.6 | 22.3 | **Idle 54%** | The orders' slow start |
| Regions are open | 6 | 23.4 | 28.8 | 46.8 | Programs 61%, kernel 24%, stolen 12%, idle 3% | Processor time |
| Gateways get clients | 6 | About 35 | 41 | 41 | **Idle 58%** from 32 to 40 s | A livelock |
| Tenants' probes end | 8 | 39.3 | 46.4 | 50.1 | | The same, and then the backlog |

## What it found

- **Half of the gateways had no clients for 13 s.** They probably [evicted each other's pages of the catalog](bugs/gateways-evicted-each-others-catalog-pages.md). That was reproduced on one machine, but this run did not record `/health`.
- **Hosts waited for orders.** After 11 s, 651 of 904 failovers had committed, and 14 nodes had orders. Those came in groups of 2, 2, 10, 13 and 32, about a second apart, and then 814 in 3 s.
  That fits a pace which starts at 64 KiB and doubles with each receipt, through a leader whose loop has gaps of up to 0.9 s.
- **Cold JVMs** took 8.5 s to listen and 8 s more to open their regions, on full cores.
- **The 20 needless failovers** were on ten hosts that had lost 59 to 82% of their core to other guests. Only 1% of all readings were above 50%.
- **The leader's 3.4 s** was a probe that began 28.6 s after the kill, while three hosts had lost two thirds of their cores. The report charges 30 s to each fault.
- Three smaller bugs: [a metric counted serving regions as unavailable](bugs/late-leader-counted-regions-as-unavailable.md), [picked ports clashed](bugs/outgoing-connections-took-picked-ports.md) on seven hosts, and [two kinds of move fed each other](bugs/gathering-emptied-the-lightest-nodes.md).

**A wrong guess** was that moves make the tail in calm. Seconds without a move had 144 requests over 100 ms, and the others had 152.

Next time, record each gateway's `/health`. A lead of 180 s is enough, since the history was loaded 90 s after the nodes started.
