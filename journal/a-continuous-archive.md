# A continuous archive

This is the second of four steps, after [backups of one checkpoint](backups-of-one-checkpoint.md). The rules are S27 and S28.

## The problem

A site's loss cost all writes since the last backup, and a mistaken `DELETE` could not be undone. A backup cannot simply run every 10 s: it encodes all unflushed rows again each time, the leader sends a request for each region, and a small region costs two files.

## What a round stores

| Option | Why not |
|---|---|
| Flush every region for each round | 6,000 regions would write tiny objects every 10 s, and only the rounds' own moments could be restored |
| Whole log entries, as the disks have them | A restore of one tenant would read all tenants' logs |
| **Log records grouped by region, with every Raft entry and every manifest** | Chosen. Any entry is a checkpoint, and a restore reads only its own regions' ranges. |

Withdrawn entries are left out while copying, so the archive needs no segments. Each manifest has a *listing* of its objects' places. A new listing starts from the region's last, or from its parent's after a split. So the archivist holds one place for each region, and none for objects.
A flush's primer is left out, since a region opens without it.

Stamps count changes, so only an entry with changes is a checkpoint. The leader therefore adds an empty change every second. Without it, `--at` on a quiet cluster would have included up to 10 s of later writes.

## Who does the work

The plan had the archivist's name and the pins in replicated state, with the pins in the disk nodes' duties. Both are calls instead.

- **The leader calls a follower every second.** That one call is the appointment and the status. It also keeps a copy of the cluster from archiving before its leader has begun a new history (S17).
- **The archivist pins directly,** every 3 s, for 30 s. The leader sends nothing, and a pin ends by itself with its holder. The price is that a disk node that restarts has no pin for a few seconds. If all replicas restart together, the archive has a gap.
- **Every coordinator keeps the entries since the last round,** so that a successor leaves no gap.

A marker follows the round's commit, as planned. Without the commit, two archivists could each publish a round 8, and pruning would need to know which of them later rounds build on.

## Pruning

A prototype's exhaustive model had checked the order of its steps amid splits, drops, restores and a second cluster. With the model of checkpoints, it had 20 million states and caught 31 planted mistakes.
The model lets any round borrow older files. Here only a history's first round does, and that round stores a whole catalog. So marking the floors is enough until remote objects exist.

Age is judged by the cluster's time, and a leap counts only once `--keep` has passed again. By the wall clock, a clock that is a year ahead would have deleted the archive within minutes.

After a blackout, the cluster cannot tell itself from a copy, and begins a new history. Copying terabytes again would have left it without an archive for hours, so it borrows the last round's listings.

## Backups keep their format

The plan was to make a backup one round in this format. They now share the checkpoint, the rebuild of a region, the pins and the whole of `Restore`. They do not share files:

- A backup of one database must hold nothing of other tenants, and a round holds the whole catalog and whole logs.
- A backup reads and mends every file that it shares, which packed files make costly.
- Version 5 still writes the old format into the same folders, so its writer and its pruning could not have gone.

It would have added a third kind of folder to remove about 450 lines. Reconsider it when version 5 goes.

## The order of writes

A backup could hold only the second of two writes through two gateways, so checkpoints are now [cut at a time](the-order-of-writes.md).

## Wrong guesses

- **"Any coordinator can take over."** Under random faults, 30 seeds left 37 gaps, and in 29 the archivist lacked the entries, mostly after a restart. It now gives way to one that has them. A first version of that rule still left 21 such gaps, since these runs also restart all coordinators at once. It also failed when the folder was away during a rolling restart, so an archivist now declines only once it reaches the folder.
- **"A failed round keeps its finished files."** Only in one archivist's memory, and only by whole requests of 128 regions. Requests now stop after 32 files, and a round after a gap writes a draft for each.
- **"A stuck archivist can simply be passed over."** It stayed appointed for 10 s, so two ran at once and the status showed the loser's error. It now resigns as it reports.

## Figures

All are from a busy machine, with a local MinIO. The reference load has not been run.

`tallow bench fleet --scale 0.1 --stored 120 --warm-up 80 --duration 90`, with and without `--archive`, twice each in turn. The 18 nodes, the generator and MinIO shared three cores with other work, so the latencies say little.

| | With the archive | Without |
|---|---|---|
| Busy cores of all nodes | 1.13, 1.15 | 1.11, 1.04 |
| Of the storage nodes | 0.43, 0.45 | 0.39, 0.36 |
| Of the coordinators | 0.19, 0.19 | 0.18, 0.17 |
| p99 of writes, ms | 89, 120 | 97, 100 |
| p99.9 of writes, ms | 295, 442 | 146, 188 |
| Worst lag, s | 12, 13 | |

| One run each | |
|---|---|
| Worst lag at that scale, through a killed host and a killed leader's host | 13 s |
| The first round of 186 million samples in 623 regions | 9 s |
| Their restore into one new process with 2 GB | 24 s |
| 5,000 flushed tables of 20 rows, in one process: the first round, and the restore | 5.6 s and 7.6 s, in 88 files |
| `tallow check lost-site`: worst lag, and the restore | 11 s and 3.4 s |

In the simulator, 1,680 checkpoints drawn from 60 seeds of random statements and faults each restored one state of the model. Twelve rules were taken out of the code in turn, and `ArchiveTest` caught ten. It gained a scene for each of the other two: log records that outlive their round, and a clock that leaps.

## What remains

- `restore --attach` and `hand-over` came [next](serving-from-the-archive.md), and put the copies on the background budget.
- Each flush writes its region's whole listing, which grows with the history. Page it with the manifest.
- Nothing reads the archive's objects back. A damaged one shows only in a restore.
- Pins, and the entries since the last round, do not outlive a restart of all nodes.
