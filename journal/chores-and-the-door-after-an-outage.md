# Background work and the door after an outage

**Problem.** With an hour stored and its 16 cores 75% busy, 0.4.0 opened every region about 30 s after a blackout, but was calm only after 87 to over 153 s.
A prototype with a lean start, a wider door and background work put off for 30 s was calm after 23 to 34 s. Without putting that work off it took 63 to 92 s.

**None of the changes below has been timed at that size, and none by itself.** The runs at the end had too little history and too noisy a machine to show a gain.

## Background work

Heirs' refills and the warming of caches were not paced at all. Flushes rested while the node's loop waited for a core for a quarter of each second. One of 80 small
nodes runs for 3% of the time, so even on a host that is far behind it waits for much less than that. `SpareTime` divides the wait by the time that the loop ran.

| Option | Verdict |
|---|---|
| Put the work off for 30 s, as the prototype did | It only moves the trouble. |
| Read the host's idle time | It does not see a container's quota, and the simulator has no such figure. |
| Threads at idle priority | Most of the work is on the loop, and a starved Java thread holds up every collection. |
| **Rest after each step, for 8 times its length times the square of the crowding** | Chosen. It has no threshold to oscillate around. The 8 is an estimate: at peak, 80 nodes may each have about 5% of a core. |

## The door

After a blackout with that pacing, p99 stayed between 0.2 and 2 s for a minute while 1.5 of 7 cores were idle and nothing was refused. We suspected the lane for wide
queries, which are 2% of all queries. It narrowed whenever live requests were late, even while it was nearly empty, and the writes on the clock's tick are late every second.
It now narrows only while it is full, and keeps a place for each eight live requests under way.

A full window also held every tenant to one place. The prototype weighed tenants by their regions, which says little about their load, and a restarted gateway knows no
usual load. So a line may now hold half of its share of the waiting requests. A single flood still gets half of the window, as before.

## Starting

The drills took 28 of a blackout's 220 core-seconds in the prototype's profile, and are gone. The start-up cache is now trained on a real failover and a change of leader.
That loads their code, but does not compile it, so a node's first failover may be slower than it was.

A storage node still takes about 0.7 s in `main` and 0.4 to 0.6 s of compiling before its first request. The JVM does not cache picocli's 172 classes.
Turning off bytecode verification or huge pages changed nothing. Not replaying the cached profiles saved about 0.13 s of compiling in two starts, and was not tried under load.

## Runs

These had about 35% of the reference load, on 34 storage nodes and 7 cores. The machine's other cores were overloaded, the second build has many other changes, and there is no such run of 0.4.0.

| Build | Stored | Steady use | First writes after the blackout | No collector behind | Calm |
|---|---|---|---|---|---|
| No drills, and paced work | 7 minutes | 87% | 18 s | 45 s | Not within 100 s |
| With the door too | 2 minutes | 83% | 25 s | 53 s | Not within 80 s, and not before the fault either |

Until the first writes, the cores went mostly to the storage nodes' main threads (24 core-seconds) and their compilers (27).

## An open regression

At the full load on 32 cores, with three minutes stored, a host was killed, and another stalled about 5 s after its return. The counts include the cold start. Only the third pair of runs had a quiet machine.

| | 0.4.0 | 0ff2f233 |
|---|---|---|
| Queries given up | 117, 245, 35 | 3,502, 2,063, 558 |
| Refusals for overload | 148, 284, 0 | 2,600, 1,364, 376 |
| Blind after the stall, s | 1.35, 0.96, 0.93 | 1.49, 2.29, 1.40 |

The cause is not known, and that build has many other changes. The suspects here are cold code without the drills, heirs and caches that fill later, and the wider door.
[Later runs](compactions-at-a-cold-start.md) did not show it again.
