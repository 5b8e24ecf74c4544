# Logs after restarts

**Problem.** Over [runs of restarts](the-full-load-on-sixteen-cores.md) that never became calm, logs grew from 19 GB to 28 and 36. A leak would fill the disks.

**It is no leak.** Four hosts were restarted in turn at a tenth of the reference load, on four crowded cores, and the load then went on for 315 s.

| Seconds after the episode | 0 | 120 | 240 | 300 | 330 | 370 |
|---|---|---|---|---|---|---|
| Logs of four disk nodes, MB | 1,119 | 1,359 | 1,608 | 1,862 | 1,332 | 899 |

At the end the oldest file was about four minutes old, so nothing of an earlier owner was left. But logs had first grown to twice their usual size.

**The cause.** On busy cores a flush gives way until its rows are late, which is after 216 s. Each owner counted that from when it opened the region. So every restart or move made the rows young again, and a region that kept changing hands kept all its earlier owners' logs. Only a shortage of disk space ended that.

| Option | Verdict |
|---|---|
| All inherited rows are late after 36 s | Not built. After a blackout every region would flush without rests, also those that had just flushed. |
| Record each tail's age in the catalog | Not built. It needs a new format, and the manifest already bounds that age. |
| **Inherited rows are late after 36 s if their region's last flush is 216 s old** | Chosen. A region that has no recent rows in its objects counts as old. |

On one node with 120 regions and a fifth of a core, such regions now flush about 60 times a minute, where they flushed 9 times (`HousekeepingTest`). Late flushes still go at only half as many again as the usual rate.
`PeakTest` passed with it. **Its effect on real processes was not measured,** neither on the logs' size nor on the time until calm.
One try with both builds at once failed on a machine whose load average was 200: starts took so long that all three coordinators were down together.
