# A backup is one checkpoint

This supersedes [backups that catch up](backups-that-catch-up.md) from cluster version 6 on. It is the first of four steps towards a continuous archive. [The second](a-continuous-archive.md) has since made pins go by stamps.

## The problem

A backup copied its tables one by one while they changed, and then tried to make a consistent whole of them: up to 64 catch-ups, 16 last passes, statements that waited for their table's copy, and expired rows that were owed to it.
Over twenty entries in `bugs/` are cases that this missed. The last two could be closed only by a weaker schema and by failing the backup. It was also slow: 5,000 small tables took 25 minutes on busy cores.

The cause is that the backup inferred a moment which nothing had recorded.

## Options for the moment

| Option | Why not |
|---|---|
| More passes | Each rule about a statement bred another, and a table that is replaced quickly still fails the backup |
| Pause writes, and flush every region | Collectors wait, for as long as the slowest owner does |
| Cut each log at a wall-clock time | A right answer would depend on clocks |
| **Cut each log by stamps** (S25, S26) | Chosen. Nothing pauses, and it costs 9 bytes in each log record. |

A prototype's exhaustive model had checked the rule on two regions amid a statement, a failover, a move or full disks. With a model of pruning, it had 20 million states and caught 31 planted mistakes. It only argued for constraints, views, several tables and splits.

A stamp has a frame of its own, which is sent only when the stamp has risen on that connection. No message's layout changes, and a build that knows no stamps is sent none.

## Where the logs are replayed

The plan was to copy logs into the folder, and to replay them in the restore. That needs a new format, a new restore and a new pruning at once, and every nightly command would have needed a new folder.

Instead, a storage node replays each region when the backup is made, and flushes it into the folder under names that no owner uses. The result is a backup of the old format. Pruning, the check of TTLs and the restore stay as they were, and one folder holds backups of both kinds.
The price is that unflushed rows are encoded twice, and copied again by each backup until their region flushes. That suits a nightly backup, and not a round every 10 s.

## Pins

The plan had disk nodes delay every deletion until the archive had passed its stamp. For backups alone, that would delay all deletions in every cluster. So the leader asks the disk nodes to pin just before it takes a checkpoint, and renews that every 3 s.
A pin may fail or end at any time, since a missing object or log fails the read. The backup then takes a later checkpoint. It waits twice as long each time, since an object that is lost for good would otherwise leave new files every 5 s.

The checkpoint lives only in the leader's memory. A new leader takes its own, and reads the files that are there instead of writing them.

## What was tested

- Random statements and faults, with four backups a second: 904 restores from 12 seeds each equalled one state of the model. Those runs caught three planted faults: logs left out (in the first seed), a block's rows left out, and committed stages discarded. The last two took several seeds, so fixed scenes now plant them, and also uncut logs and a successor's log left out.
- Ten backups across each of 52 kinds of statement. For 45 of them, some backups fell before the statement and some after it. Each restored exactly one of the two states.
- The random statements change no TTL. The 52 do, and so do the fixed scenes.

## Wrong guesses

- **"Only a cluster's own coordinators raise its stamps."** A copy of the coordinators [called the original's gateway](bugs/a-copy-asked-the-originals-gateway.md). A stamp that is too high would silently drop acknowledged rows from a backup. So besides that fix, a backup fails if the leader has heard of an index beyond its own. A stray stamp that is only a few changes ahead can escape that check, if the catalog overtakes it in the moment before the check.
- **"Parallel calls make a parallel restore."** A storage node counted each unread object as 8 MB, and so fetched one or two at a time. Each region's copy now records its largest object.

One process with 3 GB, 2,000 tables of one region and 20 rows each, and a mock of S3 that takes 30 ms for each request. Each figure is one run on four cores of a busy machine, and 0.5.1 was not timed beside them.

| | Backup | Restore |
|---|---|---|
| A local folder, two runs | 4.9 s, 8.8 s | 3.5 s, 10.0 s |
| The mock, at first | 35 s | 88 s |
| The mock, with objects' sizes, 16 rebuilds at once in place of 8, and a shared check of the folder | 22 s | 35 s |

5,000 tables of one region and 20 rows each, in a cluster of 10 processes with a local MinIO. Each row is one cluster's next backup and restore. The last follows an order to flush, which was answered with a 503 but left two objects a table.

| | Nine cores of their own | Four cores of a busy machine |
|---|---|---|
| The first, on cold code | 23.6 s, 16.5 s | 58 s, 28 s |
| The second | 17.2 s, 15.2 s | 33 s, 30 s |
| Flushed | 18.7 s, 12.0 s | 32 s, 18 s |

The time goes to some 15,000 requests each way. In a profile, the S3 client had 56% of the Java samples on the leader and on a storage node, and MinIO used about a quarter of all processor time.
Packing tables and objects would remove most requests. It was not built, since release 0.5.1 could then no longer restore such a backup.

## What remains

- Small objects are not packed, so a small region costs two requests each way and its table one more. A node makes 16 requests to one folder at a time.
- The leader sends a request for each region, with its schema, and holds the list of all objects in memory.
- Rebuilds and copies do not draw on the `BackgroundBudget`. What a backup adds to the p99 at the reference load is not measured.
- A pin covers a whole disk node, and all databases on it.
- A backup waits while a table of it is refused, or lacks rows, after an accepted loss.
- When version 5 goes, delete `Backup.Copy`, `Backup.WriteSchemas`, `BackupCut`, `BackupCuts`, `BackupContents`, `RowsForBackups`, `BackupHold`, `OwedRows`, `RegionRequest.Export`, and the hints `passesOverFrom`, `unreadFrom` and `passedOverAt`. Stored procedures at those steps must then begin again as checkpoints.
