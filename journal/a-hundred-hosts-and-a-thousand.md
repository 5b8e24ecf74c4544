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

The third question is still open. A run on 1,000 hosts costs about 230 core-hours, and would so far only repeat these misses.

## Collectors and pages on one-core hosts

A third run on 100 hosts had six times the p99 without faults. Was that the change to small pages, or is ZGC wrong for hosts where fresh memory is dear?
32 hosts, whose 24 small ones take four sets of flags, can answer that in one run.
