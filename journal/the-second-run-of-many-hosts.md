# Many hosts, after the fixes

## The questions

[On 480 hosts](four-hundred-and-eighty-hosts.md), 0.6.0 was blind for 50 s after a blackout. We have since changed what we blamed for that, but one machine cannot show whether we blamed the right things. Its stand-ins [hid a collapse](a-hundred-hosts-and-a-thousand.md) once.

1. Does a cluster of 960 hosts form and carry its load? If fewer machines are to be had, the run takes the most that are.
2. Is every acknowledged row there after all hosts really lose power? The last run only killed them, which keeps unsynced writes.
3. Do all gateways become healthy together after a blackout, and do the hosts still idle while they wait for orders?
4. Do the promised times hold: 30 s for a host, a rack or the leader, and 60 s for a blackout?
5. Do moves come to rest?

## The run

We asked for 989 machines, and were refused more than 500. So this is one run on 485 hosts with 15 generators, and **question 1 stays open.** It cost 256 core-hours.

Commit 9800284e8 ran `bin/many-hosts` with `--hosts 485 --stored 120 --steady 90 --ramp 40 --outside-power` and TLS: 12.1 million samples/s, 85 million series, 36,372 regions and 3,750 schema changes a minute.
Both losses of power were real: the hosts were frozen together, and then lost their unsynced writes. The blackout lasted 30 s, since the cut and the restart had to reach every machine. The last run's lasted 5 s, so this one left clients a larger backlog.

**None of 3,782,338 answers was wrong, no request timed out, and no node died unasked. The run failed, since the blackout was blind for 61.6 s, past the promised 60.**

| | 0.6.0 on 480 | This run |
|---|---|---|
| Time that other guests stole: from small hosts | 5% | 8% |
| From the leader's host: in calm; in the blackout's first 20 s | 12%; 7% | **39%; 35%** |
| Blind, s: a host | 1.25 | 6.9 |
| A rack | 2.5 | 4.6 |
| The leader | 1.2 | 2.0 |
| A blackout, from the restart | 50.1 | 61.6 |
| The longest probe apart from the faults | At least 3.4 | 14.4 |
| Write, p50 and p99 in ms | 14, 109 | 27, 791 |
| Schema change, p99 in ms | 336 | 1,425 |
| False failovers | 20 | 12 |
| Processor time a sample; the leader's loop is busy | 6.1 µs; 26% | 6.8 µs; 38% |
| Hosts on which `tallow optimize` failed | 7 | 0 |

**Nearly every time is worse, and the machines were worse too.** The leader's host lost over a third of its time, and the gateways' hosts 1 to 58%. The two runs cannot tell how much is the machines' and how much the code's.
The host's 6.9 s began 20 s after its loss, as it restarted, and while five other hosts were found starved. The 14.4 s was one host whose core was full for 14 s, a fifth of it stolen. Its regions took up to 6.6 s to be released.

The rule that every node is up within 60 s failed for three faults, but says little here: without any fault, it held in 1 of 131 readings, since a few hosts were always starved.
The report lists none of the blackout's 970 failovers. They had probably left the list of the latest 2,000 procedures before a gateway could be asked, so false failovers around then may be missing too.

## Where the time went

A phase gives the seconds from the restart until half, 90% and all had finished. The limits are those of the last run.

| Phase | Limit | Half | 90% | All | The hosts' time, up to the 90% | Why the last were last |
|---|---|---|---|---|---|---|
| **A write,** ms | 6 | 27 | | 791 (p99) | Programs 13%, kernel 17%, stolen 8%, idle 60% | Probably stolen time, as before |
| **A blackout:** storage nodes listen | 4 | 7.2 | 8.3 | 13.7 | Programs 54%, kernel 29%, stolen 4%, idle 12% | Processor time |
| A coordinator leads | | 10.3 | | | It had listened since 4.0 | |
| Failovers commit | 4 | 18.9 | 19.9 | 27.3 | The leader's loop ran 73% of the time, on a host that lost 35% | Not examined |
| First orders arrive | 4 | 20.2 | 23.9 | 26.5 | **Idle 57%,** waiting for the leader | The same |
| Gateways are first healthy | 6 | 19.9 | 27.2 | 37.4 | | Not examined |
| Regions are open | 6 | 27.9 | 33.1 | 44.0 | Programs 56%, kernel 24%, stolen 13%, idle 8% | Processor time |
| Tenants' probes end | 8 | 39 | 47 | 61.6 | | Five regions that were moved opened at 57 to 59 |

## The answers

2. **Every acknowledged row that was asked for was there** after the power came back.
3. **The gateways' livelock did not show:** all 25 were healthy by 37 s. Twelve later failed a check for a few seconds, or did not answer it in 3 s.
   Orders followed the failovers by 1.3 s, where they took 4.3. **But the hosts idled longer, for the leader:** it took 6 s to lead and 8 s to commit the failovers, against about 3 and 4.
4. A host, a rack and the leader kept their 30 s. **The blackout missed its 60 s** for one of 60 probed tenants, and the target of 30 s for all. We [mended the cause of the slowest openings](bugs/a-rescue-went-to-a-host-that-was-still-opening.md), but have not run that on real hosts.
5. **Moves did not come to rest.** There were 9,953 in 12 minutes. They fell from 2,122 a minute to 442, and rose again with the faults. 2,700 took regions off hosts in doubt, and 1,860 brought regions back. These machines never stopped stealing time, so the run cannot show whether moves end in calm.

**What stands in the way** is [the leader's cold start](the-leaders-cold-start.md). Its one loop restores the catalog and then commits a thousand failovers while every host waits.
