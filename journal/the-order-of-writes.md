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
| Hold acknowledgements until every owner has heard of the checkpoint | Chosen checkpoints | Three rounds of calls, and each owner waits for the slowest twice. A query, or a repeat of the batch, would still show the held rows. |
| **Log nothing from before the commit until hearing of it** | Chosen checkpoints | Chosen. Two rounds of calls, and each owner resumes by itself. No clock and no record's format is involved. |
| Commit wait: mark each record with an upper bound of the leader's time, and acknowledge once the lower bound has passed it | Every entry, while the bounds are narrow | Not built, and not measured. See below. |
| Record enough to find such a pair, and move the cut | None for sure | By the argument above, the records of both runs are the same. It could only call a cut doubtful, and under steady load all are. |
| Pause every second, and round `--at` and `--before` to such a checkpoint | All restores | Rounding down loses the last second's acknowledged writes. Rounding up includes the `DELETE` that was to be undone. |

A commit wait is the only cure for `--at` and `--before`, so that part is open, and not unfixable. It was put off for three reasons:

- It puts a wait into every write, to order a few restores. The bounds come over two hops where there are deputies, and widen with the probe's age: by 1 ms a second, if each clock may be slewed by 500 parts in a million. That is about as long as a fast sync.
- Each leader has its own monotonic time, so the marks need terms, and the spans around elections and on lossy links would still be inexact.
- It changes the probes, the deputies, the Raft entries and the log's records at once.

Until then, such a restore says that it may hold later writes, and `CheckpointOrderTest` has a test that is expected to fail.

## Details that mattered

- **The checkpoint relies on what was logged, and not on the pause.** Each owner reports the lowest stamp that it has logged since it paused. So a pause may end by itself, a write may slip past it, and an idle owner spoils nothing.
- **Writes in the log need not drain.** One that the checkpoint lacks was acknowledged after the question for the log's end, which follows the commit.
- **A pause of no length goes first.** Otherwise one slow owner would stop all others for 50 ms in each round. As it is, the round goes on without a pause, and is marked inexact. A backup tries again with twice the limit.
- **The archivist asks for its own commit.** It used to take the next entry, which may be a second away. And a follower's next entry may have committed before the pause, so the change carries the pause's id.

## Figures

A cluster of 10 processes and one gateway, on three cores of a busy machine. One client wrote single rows in turn, about 150 a second. Each phase lasted 30 s, in the order shown. The archive was in a local folder, and its copying is included.

| Write latency, ms | Median | p99 | p99.9 | Worst |
|---|---|---|---|---|
| Without the archive | 4.1 | 14.6 | 22.6 | 42 |
| With | 3.5 | 14.5 | 22.8 | 51 |
| Without | 3.0 | 13.9 | 25.0 | 28 |
| With | 2.9 | 16.0 | 21.5 | 123 |

The 123 ms may have been a pause that ran to its limit. Both rounds that were restored were exact, and ten backups took 0.3 to 1.1 s each.
The reference load and large clusters were not run. The more owners there are, the likelier one is to spoil a pause.
