# A hundred hosts, and a thousand

## The questions

One machine has run `bin/many-hosts` with eight hosts, and the coordinators under stand-ins for 1,000. That leaves questions which only more machines can answer.

1. With TLS, 100 hosts and real losses of power, is every answer right, and how long is the cluster blind? Does it come back from a blackout after which one host stays down?
2. What do a sample and a request cost there? That is the baseline for the next question.
3. From 100 hosts to 1,000, what grows? Does the storm of connections after a blackout end?

The first two need 100 hosts and three generators: 139 cores for about 20 minutes. The third is asked only once they pass.

## Two runs on 100 hosts

Both used the script's default plan, with real losses of power. Nine hosts had four cores, and 91 had one. Their traffic went through tunnels that use their own cores,
round trips took 2 to 3 ms or more, and processors differ by up to a factor of two. Each fault was made once in a run. In the second run, eight nodes had a profiler attached for part of the time.

| | `6f7b70dd` | `e4de457f` | 0.3.0 on 200 hosts, without TLS |
|---|---|---|---|
| Answers checked; wrong | 932,097; 0 | 952,565; 0 | |
| Requests unanswered after 120 s | 3 | 0 | |
| Processor time a sample, µs | 9.4 | 9.0 | 5.9 |
| The leader's loop | 37% | 22% | 40% |
| Write, p50; p99 in ms | 20; 106 | 20; 106 | 13; 52 |
| Query of a farm | 13; 69 | 13; 73 | 9; 33 |
| Schema change | 150; 438 | 59; 181 | 54; 184 |
| Blind after one host lost power, s | 3.6 | 3.5 | 1.2 |
| After the leader was killed | 3.3 | 2.4 | 1.5 |
| After a rack stalled | 10.2 | 23.9 | 1.7 and 2.4 |
| After a blackout | 104 | 92 | 65, with all hosts back |
| False failovers | 12 | 3 | 3 |

Neither run was calm within the three minutes that followed the blackout. Without faults, p99 was already near the 100 ms that calm requires.
The host that lost power was first cut off, which took about 1.1 s to reach all machines. The first run counts from the middle of that, and the second from its start.
The run of 0.3.0 is no equal comparison: it had one storage node a host, and its rack was a tenth of the hosts, where this one is a fifth.

## What they showed

- **The stand-ins had hidden the cost of a schema change.** A real leader of 100 hosts was 37% busy, where one of 1,000 stand-ins was 53%.
  [Working by tables](the-leader-by-tables-and-hosts.md) landed between the runs.
- **One-core hosts had no start-up cache.** They use ZGC, which cannot load a cache that was made under G1, and the warning was turned off. The second run had the right cache.
  We had expected that to take away much of the blackout, but all the changes together saved only 12 s.
- **A blackout is bound by processor time.** One host that was watched had no idle time for the first 50 s. Touching fresh memory costs about 4.5 ms a megabyte on these machines, with or without huge pages.
- **Handshakes were a wrong guess.** A one-core host had 964 connections, but at 4 to 10 ms each they explain only about 4 s.
- **The rack's failovers were done in under a second.** Seven tenants then stayed blind until the balancer, which paused for 15 s after any failover, relieved three saturated survivors.
  It now relieves those at once. That has not been run on real hosts.
- **The first run lost its logs** in the power cut, so the script now syncs them beforehand.

## A third run on 100 hosts

This was of `4b13b750`, with eight cores for each voter. It checked 941,999 answers, and none was wrong.

| | |
|---|---|
| Processor time a sample; the leader's loop | 8.3 µs; 23% |
| Write, p50; p99 in ms | 19; 598 |
| Query of a farm | 12; 301 |
| Schema change | 65; 578 |
| Blind after a loss of power; the leader's death; a rack's stall; a blackout, s | 4.8; 2.8; 18.3; 92 |
| False failovers | 2 |

No lease was revoked at the cold start, where the second run had lost 127. Quicker relief did not cure the rack, which here is a fifth of all hosts.

## Collectors and pages on one-core hosts

A third run on 100 hosts had six times the p99 without faults. Was that the change to small pages, or is ZGC wrong for hosts where fresh memory is dear?
32 hosts, whose 24 small ones take four sets of flags, can answer that in one run.

Each set ran on four or five hosts. The table gives the range of their processor time, with that of their tunnels.

| Flags | In 100 steady seconds | In 90 s after a blackout | Pauses over 100 ms |
|---|---|---|---|
| ZGC, as it is | 30 to 35 s | 59 to 68 s | No allocation stall |
| With huge pages | 28 to 35 | 55 to 66 | The same |
| With a soft limit of 350 MB | 29 to 42 | 55 to 76 | The same |
| With a young collection every 3 s | 23 to 42 | 26 to 72 | The same |
| The serial collector | 24 to 33 | 53 to 65 | 12 to 27 a host, of up to 555 ms |

Both guesses were wrong, and no flag was changed. These kernels give ZGC no huge pages in any case. The run's p99 was 57 ms for writes, so the slow tails probably came from the machines that the larger run had drawn.
Blind times were 1.7 s for a killed host, 2.0 s for the leader, 3.6 s for a rack of eight and 64 s for a blackout. Power was not really cut.

## 960 hosts

Commit `cd4e1702` ran on 960 hosts with 29 generators, for 72,000 regions and 24 million samples/s. **It failed before the measurement began.**

| Minutes from the start | |
|---|---|
| 2 | 98% of the storage nodes are up, and the generators begin to make tables. |
| 3 | They begin to load history. The first leases are revoked. Two hosts are later found to have broken links, and then three more. |
| 3.5 | The leader is replaced. From here on, a term lasts about 3 s. |
| 5 | The process that carries the traffic takes 62 to 93% of a core on each coordinator, though each host is nearly half idle. |
| 5.5 | Two generators have loaded their history. All the others have given up, or are now stopped. |
| 7 | Leadership still goes round. Coordinators send 44,000 to 125,000 TCP segments a second, and hold about 16,000 connections each, with those of the tunnels. |
| 7.5 | The run is ended, after 73 leaders and 370 revoked leases. |

Our reading is this. Raft's messages share a link with all the leader's other calls, and followers give a leader only 0.4 s. Each new leader calls every node, and every node turns to it, which fills its link again.
Nothing makes the followers more patient, so the cycle feeds itself. We did not capture Raft's delays, so that is not proven. `SwampedLeaderTest` shows the cycle with three coordinators.

The stand-ins could not show it, since their packets cost almost nothing. We had tuned the leader's processor time, and never counted its packets.

Three things are worth trying, first under stand-ins behind a limit on packets:

1. Double the followers' patience after each short term, and let it fall again in calm.
2. Have a new leader send its orders at a pace that follows the delay to its followers.
3. Let a leader whose own link is full revoke no lease.

The run cost about 525 core-hours, of which 280 went on starting the machines. Our estimate of 230 had counted only the measurement. A step at 300 hosts would have been the better use of them.
