# Our own log, one for each storage node

## Why not BookKeeper

The protocol is BookKeeper's. The figures for BookKeeper 4.18.2 come from trials before the project began (JDK 25, loopback, one
shared ext4 disk, three bookies, few runs each).

| | BookKeeper | Ours |
|---|---|---|
| Needs | ZooKeeper, or a metadata driver of about 4,000 lines | The coordinators that we have anyway |
| Memory for each node | 280 to 700 MB idle | 157 MB under a twentieth of the reference load |
| Fence and recover with one replica paused | 6 to 14 s by default, 0.09 to 1.9 s tuned | The paused replica is not waited for |
| Reading one region's records | The whole ledger | An index |
| On JDK 25 | Corrupted replicas unless Unsafe was switched back on | |

Speed did not decide it; blind time did. The price is that we own fencing, rolling, repair and trimming.

## One log for each lease, not for each region

A farm's request touches several tables. With a log for each region it would be several appends, a query would need a round for
each region (S13), and a failover 150 fences and 150 seals in the coordinator's state. With one log each of these happens once.
This was reasoned, not measured.

The known cost of a shared log is that recovery must pull it apart. HBase splits the log into files first, and GreptimeDB has
each region read all of it. We index records by region on the disk node instead. The index costs 8 bytes a record, and is rebuilt
at start. Reading 150 regions at once from a log of 1,230 records of 12 KB took 13 ms warm and 54 ms cold (`LogBenchmark`, a busy
shared machine). Most of the cold time is presumably class loading and new connections, since it was about the same for 400 records.

## Segments do not roll by size

In BookKeeper a ledger is the unit of deletion, so writers roll all the time. Each roll is a moment at which a writer depends on
the coordinator. We trim by entry number inside a segment, so a healthy writer never rolls.
