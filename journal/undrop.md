# A dropped table is parked

**Problem.** `DROP` and `TRUNCATE` were final. Keeping their rows for an hour must not cost the main job anything, at 300 schema changes a minute.

| Option | Why not |
|---|---|
| Hide the table and leave its regions open | 18,000 tables an hour would hold memory, heirs and failover time |
| Take the owners away at the commit, and keep the log spans | One dropped table would pin every node's log for the hour |
| Flush before the commit | `DROP` would wait for disks, and fail on a full one |
| **Commit first, then release, flush and leave without an owner** | Chosen. A parked region is a folder that repair and drains already look after. |

The regions go to a hidden table under a new id, and come back under another, so no table id and no version is ever seen twice. Region ids do come back, at a higher epoch. A gateway that slept through
both changes sees a region change its table, which its copy of the catalog now allows for.

**Rows written after a `TRUNCATE`.** Merging two regions' runs would need the engine to order objects of unrelated epochs. Swapping the new rows out would hide acknowledged writes. So `UNDROP` refuses unless
the table is empty, and offers `AS`. Only a release shows that a table stays empty until the commit. A cheap look comes first, so that a table in use is never paused.

**A wrong guess.** We took "has no manifest" for "is empty". A kill at the first entry of the fault test showed that an empty region has one after a failover. The owner now says whether it has rows.

**Another.** Parking at first retried its flush until it worked, and `UNDROP` waited for it. A simulator seed held a region's flushes for an hour, and both hung. Parking now ends
when a flush fails and is started again later, and `UNDROP` needs only the release: a region that was never flushed comes back with its log.

**A loss.** A write that met a `DROP` half-way was acknowledged, since the rest of its lines would have gone with the table anyway. With `UNDROP` that is no longer true: 39 of 1,496 such
writes came back in part, over 100 drops. They now get a 503. The first tests had raced only the undoing, and not the drop.

**Measured** on three hosts' worth of processes on one busy machine: tables of four regions and 16 rows, each made by a write and then dropped, five a second for 30 s.

| Tables kept | `DROP`, median and worst | Cores of the three coordinators | Cores of the three disk nodes |
|---|---|---|---|
| 650 | 25 ms, 72 ms | 0.81, still warming up | 0.25 |
| 6,300 | 15 ms, 102 ms | 0.47 | 0.19 |
| 18,450 | 38 ms, 212 ms | 0.59 | 0.37 |

With 18,450 kept, three `UNDROP`s took 28 to 149 ms. No request got a 503, and there was no failover.
