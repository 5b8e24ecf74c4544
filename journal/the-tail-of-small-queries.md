# The tail of small queries

**Problem.** At the reference load, 0.6.0 seemed to have [worse percentiles](the-full-load-on-sixteen-cores.md#with-15-minutes-stored) than 0.5.1 on the same cores. We suspected totals that are made after the answer, open heirs, and long steps of background work.
**None of them showed, and no gain was found.** This entry says what stands in the way.

## Beside 0.5.1

Both builds ran at once, each on three cores of its own, with six storage nodes that carried the reference load's share. They had 15 minutes stored, and were measured once for 200 s under `perf`.

```sh
tallow bench fleet --cluster c --scale 0.075 --seed 72 --stored 900 --warm-up 60 --duration 200 --timeline
```

| | 0.5.1 | 0.6.0 |
|---|---|---|
| Busy cores | 1.11 | 1.06 |
| The median second's p99, ms, while the disk was quiet | 23 | 21 |
| p99 of writes; of a turbine's query; of the largest tenant's | 148; 100; 175 | 133; 82; 102 |

Another test loaded the shared disk in the last minute, which raised both columns of the last row. The earlier comparison had counted the probes before the first fault among its 25 steady seconds, so a quarter of a second decided each p99.
That is the likely cause of its difference. This rig is too small to rule out one that needs eighty nodes.

| Processor seconds in 194 s | 0.5.1 | 0.6.0 |
|---|---|---|
| Storage loops | 60.8 | 60.6 |
| Of those: scans | 13.9 | 14.4 |
| Applying own rows | 3.7 | 4.9 |
| Applying heirs' rows | 0 | 2.6 |
| Briefing heirs | 1.4 | 0.9 |
| Storage workers | 17.1 | 13.0 |
| Of those: flushes and compactions | 10.7 | 6.5 |
| The gateway's loop and workers | 40.0 | 39.3 |
| Disk nodes' loops and file threads | 51.2 | 44.8 |

So blocks in the memtable and open heirs take back about what cheaper flushes gain. A fifth of the storage loops' time is the kernel's, and below the rows of this table the profile is flat.
A scan takes about 0.9 ms there. The cost is that of [cold code and caches](the-full-load-on-sixteen-cores.md#what-is-left), spread over all that a request touches, and trimming functions will not bring it from 7.6 cores to 6.5.

## Which scans are slow

Five storage nodes had an hour stored and the quick compiler, on four crowded cores. A throw-away build printed each scan's times on its node, and the reads of its region meanwhile. This is the third minute of queries.

| Scans of | Count | p50; p99, ms | With a read from the disks | Over 10 ms |
|---|---|---|---|---|
| A turbine's averages | 978 | 1.2; 8.6 | 2% | 8 |
| A turbine's rows: one field | 923 | 1.3; 10 | 18% | 11 |
| Ten fields | 58 | 4.2; 25 | 10% | 5 |
| Over 18 fields | 121 | 5.2; 30 | 38% | 37 |
| A farm's last values | 741 | 1.5 to 2.2; 12 | 16% | 20 |
| A farm's averages | 803 | 1.6; 16 | 2% | 32 |
| A tenant's averages, on one node | 209 | 1.1; 17 | 0 | 15 |

Three things make the tail, and each alone would keep p99 over 10 ms.

- **Wide rows.** They are 6% of a turbine's queries and three fifths of its slow ones. Each field of each object is a block, so an hour of 1,000 fields is 8,000 blocks and 8 ms for 60 rows.
- **The hour does not quite fit the cache.** A node had 77 MB of objects and 70 MB for pages. A query needs pages of about eight objects, so a small shortfall sends one in six to the disks. A larger cache would add to the memory, whose target is missed already.
- **The first query of a farm's field.** It reads an hour of the whole farm, up to 950,000 rows. Those were 11% of a farm's averages in the second minute and 4% in the third, and half of its slow ones.
