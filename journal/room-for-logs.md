# Room for logs

**Problem.** An hour of the reference load, loaded quickly, filled an 80 GB disk with logs and stopped writes. After 20 minutes of history, disks held 48 GB, where 0.4.0 held 35.
The objects of a whole hour take only about 14 GB, by a run at a tenth of the size. There were four causes.

- Each writer limited its own log to 72 MB. But logs share a disk node's files, so a quiet log under that limit kept all that busy logs had written in the last 216 s.
- While memory was short, the largest region always flushed first, and the small ones that kept the log got no turn.
- After a burst, each disk node kept 16 spare files of 64 MB for as long as it wrote 2 MB/s.
- Nothing compared the journal with the free space.

| Option | Verdict |
|---|---|
| A file for each log | It [took a quarter more processor time](one-journal-per-disk.md) |
| Copy the live entries out of nearly dead files | It needs no message. But it writes more just when the disk is the bottleneck, and live entries would still have no bound. Not built. |
| Tell writers through the leader | It takes seconds, and the leader's loop is the scarcest thing in a large cluster. Not built. |
| **The disk node presses the writers that keep its oldest files** | Chosen. [The manual](../docs/internals/durability.md#room-for-logs) has the three limits. |

A reply to an append only says that the disk node has something to ask. The writer then fetches the entry numbers, so a journal within its budget costs no messages.

**Result.** An hour at scale 0.05, which makes about 6 GB of log, was loaded into four disk nodes that shared a file system of 2.5 GB. Each build ran once, on a busy machine, before logs were compressed.

| | Outcome | Journals |
|---|---|---|
| Before | The load gave up with a quarter done, after 120 s without an answer | They stayed at 2.0 GB |
| After | It finished in 221 s, and every answer was right | Once 2.0 GB, and then 0.5 to 1.3 GB |

The disks still reached their reserve three times. At this size the budgets' floors are half of the room, and the first flushes of cold nodes took 40 s.
With compression, on a yet busier machine, the load took 349 s, the journals stayed under 0.95 GB, and no disk reached its reserve. A restart after such a load has not been tried.

## Loading history

Loading took 20% longer than in 0.4.0. Both releases wrote their journals at about 220 MB/s, by our estimate, so we take the fourth replica and the disk's bandwidth for the cause.
Nine tenths of a backlog's bytes come in batches of over 26 KB. A journal of such a load, in blocks of 32 KB, on a busy machine:

| | Times smaller | MB/s |
|---|---|---|
| LZ4 | 1.83 | 436 |
| Zstandard, level -1 | 2.25 | 251 |
| **Zstandard, level 1** | 2.57 | 211 |

Objects' files were the largest part of a disk node's time while loading: 84 of 176 core-seconds. Each began in one folder, `incoming`. In its region's own folder,
a script writes, syncs and renames a file of 20 KB in 2.6 to 2.8 ms, against 5.2 to 5.9. Its processor time did not change beyond the noise.

**What compression costs.** `tallow bench peers --only tallow3` ran for two builds at once, on a machine whose load average was 100 to 200. Each cell has two runs, or one, in million samples/s.
All are far below a quiet machine's, and the differences are within their noise. In a profile of narrow rows, compressing took 7% of all nodes' time, and the journals and files that were left took 12%.

| | Plain | Compressed |
|---|---|---|
| Wide | 3.9; 4.5 | 4.0; 4.3 |
| Many tables | 7.0 | 6.2 |
| Narrow | 1.55; 0.72 | 0.69; 0.74 |

A log with one copy is not compressed. That rests on arithmetic alone: a journal takes about 1.6 ns a byte, and compressing 3 to 5.
