# A large node's tail killed each smaller heir

**Found by** a stress test of 0.6.0's limits.

**How it showed.** A storage node of 2 GB crashed with 250 MB of unflushed rows in one region. The three others, of 256 MB, each ran out of memory as they opened it.

**Cause.** The oldest replay could go on without a limit, and could not flush before it had ended.

**Fix.** A replay that holds more than its node would ever leave flushes those rows, and goes on. The parts' objects all go to the disks that the region had at first, and one commit replaces
the whole tail before the region serves. To the leader that is an ordinary flush, so no message or format changed, and the guard against fatal flushes covers it.

| Option | Verdict |
|---|---|
| Limit a region's unflushed rows by the smallest heap | It slows the large nodes all the time, and does not help a cluster that is given less memory after a crash |
| Commit each part, with its place in the log | A new kind of manifest and of commit, which 0.6.0 could not roll back to |
| Serve at once, and let the first flush commit the parts | If the region's disks changed meanwhile, a serving region would have to open again. Its garbage collection would also take the committed manifest for dead. |
| One commit before it serves | Chosen |

**Cost.** Such a region needs room on the disks in order to open, and waits until there is some. A tail from a node of the same size does not.

It also stays closed while the guard holds its flush back. Serving is impossible without that flush, and a flush that has ended three owners must not be tried on all the others.

A tester of the fix found that a failed try left its objects on the disks, so that room which was freed in steps was never enough. A try now deletes them, keeping what the committed manifest lists.
The same tester saw a held region replayed again and again. It now asks the leader first.

Another tester found that a backup of such a tail still killed the heirs: `CheckpointedRegion` replays it too, and kept every new object in memory. It now hands them to the backup's folder, or in a
restore to the disk nodes, as they are made. A restore's questions about expired rows have no place to put them, and forget those past a node's whole share for rows. If a search then needs one, the restore fails and says why.

**Test.** `LongTailTest`, and `LessMemoryTest` and `LongTailCopiesTest` in the simulator.
