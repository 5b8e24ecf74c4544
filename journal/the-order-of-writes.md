# The order of writes in a checkpoint

The rule is S26. It builds on [backups of one checkpoint](backups-of-one-checkpoint.md) and [the archive](a-continuous-archive.md).

## The problem

A client wrote one row, waited for the reply, and wrote another through a second gateway. With a quarter of one link's packets lost, 11 of 40 backups held only the second.
The first row's owner had heard of the checkpoint, and the second's had not. No message of the cluster links the two writes.

## Some write must wait

Take two owners A and B, and a checkpoint's commit. In one run, B logs a write before that commit. In another, it logs the same write after the commit, and after A has acknowledged a write that carries the checkpoint's stamp.
If no news has reached B, it sees the same in both runs. The checkpoint must hold B's write in the first run, and must not in the second. So B must wait, or A must, or their clocks must tell the runs apart. Clocks can do that only if A's write lasts longer than their error, which is a wait too.

## Options

| Option | Covers | Its price |
|---|---|---|
| Log nothing from before the commit until hearing of it | Backups, and rounds while all owners are prompt | Built first, and last in `36308dc8`. Every owner waits for the slowest. One slow owner spoils the pause, so a large cluster would have few exact rounds. |
| That pause each second, and around each statement's commit | All restores, while all owners are prompt | Not built. It stops all writes ten times as often, and inserts into a table with `UNIQUE` are statements too. A slow host leaves nothing to restore. |
| Hold the first writes with a new stamp until every owner has heard it | Every entry | Not built. Flushes change the stamp many times a second, and a dead owner would stop all writes until its failover. |
| Choose the cut afterwards, from bounds on each record's time | None for sure | By the argument above, a write that is quicker than the bounds are wide cannot be placed. Under steady load there is one at every cut. |
| **Commit wait: give each record an upper bound of the leader's time, and show it once the lower bound has passed that** | Every entry, and backups | Chosen. A write lasts at least its own owner's round trip to the leader, and the clocks must run at the same rate, as S9 already needs. |

## Wrong guesses

The commit wait was first put off for three reasons, and none held.

- **"It puts a wait into every write."** The wait runs beside the log's sync, and is usually the shorter. Only the median can feel it.
- **"It changes the probes and the deputies."** Probes are held, so their round trips say little. The leader makes calls of its own, and only while a checkpoint is wanted.
- **"Elections and lossy links stay inexact."** The leader knows who has promised which times, so an entry either has an exact cut or is no checkpoint. The bounds come from the quickest of the recent calls in each direction, so loss hardly widens them.

## Details that mattered

- **A record's time is capped at the end of the promise.** A first design let it run on and stopped the wait instead. Owners then had to report the times that they had not waited for, and a dead owner could not. With the cap, a record's time is never after its acknowledgement, whatever becomes of the leader.
- **The log holds whole entries.** Appends share an entry, and a flush takes an entry for applied once its first append is. Holding single appends would have lost the others at the next failover. This was found by reading, before any test.
- **Rows stay unseen during the wait.** Holding only the acknowledgement would let a reader, or a repeat of the batch, pass the news on early.
- **Records need no term.** Each spell of sharing begins with a change, so stamps keep a later leader's records out, and any earlier ones were logged before the promise.
- **An entry without changes is a checkpoint too.** `--before` used to fall back to the last change, whose stamp let later writes in. A cut there would have left out up to a second of acknowledged writes.
- **Random statements did not catch a cut by stamps alone,** in 6 seeds: they write too seldom. A client that counts through both gateways catches it in the first.

## What is left

- Between an election and the last owner's promise there is no checkpoint, nor between a storage node's start and its promise. `--at` moves on to the next, unless a statement commits in between. Then it is refused, as `--before` that statement is. Statements now [wait briefly](bugs/a-statement-amid-an-election-could-not-be-undone.md) for a checkpoint.
- The calls are spread out to at most 500 a second. With 1,000 storage nodes the wait would be a round trip and 2 to 6 ms. That was not measured. Deputies could pass the time on.
- If a monotonic clock stops or is slewed by over 0.1%, the bounds soon contradict each other, and the leader warns and begins again. A checkpoint in between is off by the clock's error.

## Figures

A cluster of 10 processes and MinIO, on four cores of a busy machine. One client wrote single rows in turn, about 150 a second, which is where a wait shows most. Each phase lasted 20 s, in the order shown. The archive's copying is included.

| Write latency, ms | p10 | Median | p99 | p99.9 | Worst |
|---|---|---|---|---|---|
| Without the archive | 2.5 | 3.8 | 13.6 | 43 | 127 |
| With | 2.5 | 3.7 | 13.4 | 39 | 74 |
| Without | 2.2 | 3.2 | 13.1 | 29 | 54 |
| With | 2.1 | 3.1 | 13.1 | 46 | 184 |
| Without | 2.1 | 2.8 | 11.4 | 19 | 88 |
| With | 2.1 | 2.8 | 11.4 | 28 | 143 |

With the pause, on another day, the p99 had been 14.5 and 16.0 ms with the archive, and 14.6 and 13.9 without.

In the simulator, 730 checkpoints drawn from 30 seeds of random statements and faults each held exactly what had been acknowledged before its cut, and at most each client's next write.
