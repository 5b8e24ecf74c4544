# What a cold node costs

**Problem.** After [the lean start](a-lean-start.md), a blackout on 16 cores was still blind for 34 s, and compiling seemed to be the largest cost. A stalled host was also blind for longer than in 0.4.0.

## Compiler flags do not help

Four storage nodes with their usual load were restarted together, each with other flags, on two busy cores. A node compiles about 5,400 methods in its first 45 s. The figures are one node's processor seconds in its first 32 to 36 s. They vary by about 15% between equal nodes.

| Flags | Compiler | The node's loop | All user time |
|---|---|---|---|
| As shipped (4 starts) | 1.8 to 2.1 | 2.3 to 2.7 | 4.9 to 5.7 |
| Libraries compiled after 1,000 calls and our code after 100, with no stored profiles (4 starts) | 1.5 to 1.7 | 2.9 to 3.5 | 5.4 to 6.3 |

| Another run, one start each | Compiler | The node's loop | All user time |
|---|---|---|---|
| As shipped | 1.8 | 1.5 | 4.0 |
| Everything compiled after 1,500 calls | 1.0 | 2.3 | 4.0 |
| Less inlining | 1.4 | 1.7 | 3.8 |
| No loop optimizations | 1.6 | 1.7 | 4.1 |

Higher thresholds save 0.2 to 0.5 s before a node listens, and the interpreter then takes it back. None was kept.

## The start-up cache on one core

Hosts with one core use ZGC, which silently ignored a cache that was made under G1. They now make their own. Starting five nodes on one core took 8.4 processor seconds with it, and 16.4 without.

## Huge pages make failovers slow on these machines

`perf` put half of a restarted node's loop in the kernel's clearing of new pages. These virtual machines give free memory back to their host. The first touch of a huge page then took 5 to 13 ms for each MB, against 1 ms with small pages.
An heir's heap grows just when it takes over, and mostly inside a collection.

Each column is one run with four stalled hosts, at a quarter of the reference load on 12 cores, with a minute stored.

| | Huge pages | `-XX:-UseTransparentHugePages` |
|---|---|---|
| Blind time, s | 1.24, 1.68, 1.88, 2.02 | 1.05, 1.13, 1.18, 0.99 |
| Longest collection, s | 0.82 | 0.12 |
| Busy cores, over 5 s | 3.4 | 3.9 |

A killed host was blind for less than a stalled one, also after its regions were assigned. We infer that its freed memory is still cheap to touch.
Huge pages stay for now, since they [save processor time](jvm-flags.md#huge-pages), and a comparison at full size failed, as told below. That comparison should decide.

## The benchmark's own share

A round of probes took 0.2 to 0.6 s by itself in those runs, and the report now says so for each fault. Answers are checked only after the round, which was not timed alone.
In a run with six faults, all three 503s came from the stalled gateway, which refused its own old schema changes when it woke. Those are now counted apart.

## An hour stored

We loaded an hour at full size, and restarted that cluster six times, with and without huge pages in turn. The machine's own host was overloaded, and its cores waited for about a third as long as they ran, or more. Three runs stopped at a wrong average, with the symptom that 409b21f5 fixes, and a fourth at a time-out.
So these are no valid timings. They are also harsher than the target's case, since the cluster never ran long enough to store its minute totals.

The two other runs were not calm within 80 s of their start. One of them caught up after 70 s, became calm later, and went on to its faults. A stalled host was blind for 5.8 s, and a killed one for 4.5 s.
Its blackout on 16 cores was watched for 60 s, and 565 of 1,200 collectors were still behind then.

| Busy cores after the blackout | 0 to 8 s | 8 to 20 s | 20 to 30 s | 30 to 60 s |
|---|---|---|---|---|
| Storage nodes' start | 3.5 | 0.2 | 0 | 0 |
| Their compilers | 2.5 | 4.1 | 3.2 | 1.4 |
| Their loops | 0.3 | 4.8 | 3.8 | 3.1 |
| Their workers | 0.1 | 0.8 | 3.8 | 4.8 |
| All other nodes | 6.2 | 5.8 | 4.6 | 4.7 |

So compiling is not the whole story. In a small copy of that run, about two thirds of the workers' time went to scans that read the hour's rows, and 7% to compactions.
That copy was blind for 58 s after 50 s of load. After 400 s of load, which lets every region flush, it was blind for 24 s and then became calm. But the build was newer and the machine less crowded, so that proves little.
**The targets for a blackout are missed, and calm at full size with an hour stored has not been seen.** The next thing to try is to store minute totals sooner, so that a cold node need not read those rows.
