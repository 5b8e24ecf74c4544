# A small query on one thread

## Problem

Three of the four last-hour queries were less than twice as fast as the best peer. A profile of a one-process server showed no
large part. One turbine's query is about 0.1 ms of decoding and JSON, and took 0.4 to 0.8 ms. It went from the gateway's thread to
the storage node's, from there to the disk node's for the read check (S13), and back. On a busy machine it took 3 to 5 ms where
VictoriaMetrics took 2, so each hand-over seemed to wait for a core.

## Options

| Option | Outcome |
|---|---|
| One loop for gateway, storage and disk | Not built. Reading sockets and applying writes would share one core. |
| Threads that spin before they sleep, as QuestDB's do | Not built. It helps only a client that asks again at once, as the benchmark does, and costs everyone else a core. |
| A caller runs an idle loop's brief task itself, under that loop's lock (a95de8e) | Kept at first. Tasks still run one at a time and in order, and the read check is the same call. |
| Compile sooner: a fifth of the JVM's thresholds (40c1dac) | Kept, for `--role all` only |

Only loops without sockets lend their turn, so a cluster's nodes gain nothing and risk nothing. Timers were the trap: setting one
from another thread wakes the loop after all. A borrower's timers are therefore set only when it leaves, and by then most are cancelled.

## Result

p50 in ms, from `tallow bench peers --warm-up 10 --duration 4`; the range of three runs. Other benchmarks ran on other cores.

| | Last values, as written | One turbine, as written | One turbine, compacted | One farm, as written |
|---|---|---|---|---|
| Before (005abd6) | 1.39-1.63 | 0.87-1.41 | 0.49-0.56 | 1.23-1.70 |
| Borrowing (a94e9d0) | 1.17-1.41 | 0.67-0.81 | 0.41-0.49 | 0.77-1.11 |
| And compiling sooner | 0.79-0.98 | 0.49-0.60 | 0.47-0.48 | 0.75-1.02 |

The second row also has other changes to scans, such as reading one key when the filters name a whole series.

## Wrong guesses

- On the crowded machine, borrowing took the compacted turbine query from 0.46 to 0.27 ms, and we expected the same on a quiet one.
  It gave about 0.07 ms there. The quiet machine was also an older processor (Zen 3, against Zen 5), which we noticed only afterwards.
- "As written" looked like the cost of reading five runs. Much of it was the compiler: those queries are timed first, and code that
  runs once a query needs 5,000 calls before it is optimized. A twentieth of the thresholds was no better than a fifth.
- A small pre-touched young generation, and the parallel collector, changed nothing outside the spread.
- Keeping the idle cores awake with a lowest-priority loop took the turbine query from 0.44-0.53 to 0.31-0.40 ms. So about a quarter
  of that figure is the virtual machine waking a core, for the server and then for the client. The benchmark does not do this.

The benchmark's own client read answers 4 KB at a time into a growing buffer. It now takes what the socket has, for every database (2db8634).

## Narrow rows with three copies

No change was made. In a profile of a 10-second trial, the eight JVMs' compilers took 28% of the four cores, parsing 10% and flushing 8%;
the rest is sockets, copies and syncs, thinly spread. With `--warm-up 30 --duration 15` the same code took 4.2-4.4 million
samples/s, against 2.5-2.7 with `--warm-up 4 --duration 5`. The published figure keeps the short warm-up.

## Afterwards: only the compiler flag stays

Both helped only one process, so each had to gain a user a fifth. They were measured again with new parameters and a write before each query:
`tallow bench peers --only tallow --workload tsbs_cpu --hosts 400 --warm-up 16 --duration 24`, for three queries. The median and range of three runs, in ms, on a busy machine:

| | single-groupby-1-1-1 | lastpoint | high-cpu-1 |
|---|---|---|---|
| Neither (bfb39207) | 2.40 (0.96-2.59) | 2.52 (2.04-3.40) | 1.66 (1.62-2.86) |
| Compiling sooner | 1.09 (0.73-1.73) | 1.94 (1.79-2.44) | 1.62 (1.34-2.01) |
| Both (e64503f8) | 0.86 (0.37-1.16) | 1.66 (1.21-1.96) | 1.34 (1.22-1.72) |

The flag is one line, and takes a quarter to a half off two of the three. Borrowing takes off 0.2 to 0.3 ms, or 14 to 21%, before any network or driver adds to the total. It
was removed (00c4dd25). After two rounds it had looked like a third, and was put back too early.
