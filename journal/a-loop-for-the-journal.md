# A loop for the journal

**Problem.** Disk nodes took 27% of all processor time (`tallow bench fleet --scale 0.3`, four disk nodes). An append woke the node's loop, then a thread that synced,
and then the loop again. [Syncing on the one loop](a-shorter-path-for-writes.md) had been dropped, because probes and queries' confirmations then wait for the disk.

| A disk node's time, before | % |
|---|---|
| Writing and syncing the journal | 20 |
| Handing work to other threads and back, without the loop's own wake-ups | 14 |
| Writing objects' files | 10 |
| Checking that the journal's file is in place | 6 |
| The loop's sockets: waiting, reading and sending | 31 |

**Design.** The journal has a second loop, which may block. Appends travel on a connection of their own, and the disk node moves that connection to this loop when it is greeted.
The loop reads what has arrived, syncs once and replies. Appends that arrive during a sync wake nobody.

- The index stays on the main loop, with reads, repair and trimming. Synced entries reach it through a queue, which every use of the index empties first. So an append never wakes the main loop.
- A fence takes effect on the main loop at once, and then waits on the journal's loop for the appends that were accepted before it (S12). `JournalLoopTest` failed when that wait was taken out.
- A group over 128 KB still goes to another thread, so that reading and syncing overlap under a heavy load.
- The caller marks the connection in a field of the greeting that 0.4.0 ignores. No port or format changes, and a 0.4.0 writer's appends are passed between the loops.

**Gain.** Two clusters of scale 0.1 ran side by side on twelve cores of a busy machine, once, for 50 s. The figures are for four disk nodes together.

| | Thousandths of a core, without compilers and collectors | Wake-ups a second |
|---|---|---|
| Before | 272 | 2,754 |
| With the journal's loop | 236 | 2,115 |

The same build gave each call of the log's writer one object in place of several lambdas. Storage loops did not change: 289 against 290.

`LogBenchmark` ran twice for each build, alternately. The later build also has the cheaper transport.

| Appends a second | Before | After |
|---|---|---|
| One copy, 10 KB, one at a time | 984; 1,025 | 1,328; 1,423 |
| One copy, 400 KB, eight at a time | 2,026; 1,863 | 1,927; 2,008 |
| Three copies, 400 KB, sixteen at a time | 1,209; 1,275 | 1,116; 1,246 |

In those runs, groups of up to 512 KB stayed on the loop. The limit was lowered because of the last row, and not timed again.

**The floor.** A C program that writes 14 KB and syncs it, with pauses between, sleeps three times for each sync on this machine.

| | Processor time, µs | Elapsed, µs |
|---|---|---|
| `fstat`, a buffered write and `fdatasync` | 213 | 822 |
| Without `fstat` | 199 | 829 |
| `O_DIRECT` and `fdatasync` | 159 | 792 |
| `O_DIRECT` with `O_DSYNC` | 157 | 759 |

The journal's loop took 126 thousandths of a core for about 360 appends a second, or 350 µs for each.

**Not built,** each for its share of the profile:

| Idea | Why not |
|---|---|
| `O_DIRECT` | About 4% of a disk node, and a failover would read the log from the device |
| Many regions' flushes in one file | All objects' files are 3% of the cluster. Every region's folder would lose its own placement, repair and deletion. |
| One Raft entry for many flushes | The leader already lets flushes' commits wait 100 ms for a shared entry, across all nodes |
| A rewrite of `storage.write` | Its checks and encoding are 2% of a storage node, applying rows 2%, and sending to the replicas 2% |
| Remembering series on the owner | Looking them up is 0.3% of a storage node |

What is left of a write on its owner is mostly waking up: once for the write, and up to three times for the replicas' answers.
