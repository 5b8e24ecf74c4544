# Accepting a loss: fence first, and refuse what cannot be proved

**Problem.** After `accept-loss`, 0.5.1 guessed at what the lost history had done, and each guess had bred a known issue. It listed five:

- Running storage nodes acknowledged writes until the first survey had fenced their logs, and those writes were lost.
- Manifests of earlier releases were replayed by their batch ids, and splits without notes were inferred from hashes of objects.
- A lost widening let a value exceed its type, and a lost default could show the value that is reserved for NULL.
- Serial columns skipped a gap, which a large value could pass.
- Three coordinators withdrew a write even if no disk could note that.

The rule now is that a region opens only with a recorded fact for each of these, and is refused otherwise.

## The fence

| Option | Verdict |
|---|---|
| Each survey fences the logs that it finds, as in 0.5.1 | Writes are acknowledged until then, up to 2 s after the coordinator's start. |
| A command marks the folders of stopped disk nodes, which then fence every log as they start | This was the plan. But a start already fences every log, through the boot id (S12). The mark would have added a command for each host, and a file whose end must agree with the leader's commit. |
| **The leader accepts only disk nodes that have served nothing since their start** | Chosen. It is one state in `WriterGate` and one flag in the stock. `cluster down` and `up`, and `--role all`, need no new step. |

With either of the last two, an operator who leaves disk nodes running is refused, and writes go on under the lost history meanwhile. A disk node that runs on behind a cut cannot be told from a stopped one, so stopping them stays the operator's step.

**Logs were not all that needed a fence.** In one of 1,500 seeds of `RandomLossTest`, a region never opened. By reading, its owner ran on, stored a manifest, could not commit it, and deleted it after the salvage had adopted it.
So a shut disk node takes no objects, and only a later owner can delete those that were in its stock. That cured the seed, and seeds 1 to 3,000 pass.

The acceptance used to outlast the skip, since one more skip did no harm. A second salvage would now meet disk nodes that serve, and refuse. So the file goes before any disk node gets its duties.

## Columns

Three changes leave values under a column's id that its earlier definition misreads: a widening that is stored alike, a first default, and a drop. None can be taken back, so the salvage repeats each that any flush mark shows, and marks need no order among them.

| For values that are only in the log | Verdict |
|---|---|
| A widening flushes first | This was the plan. `ALTER` would then need room on the disks, and every region a flush under a version that has not committed. |
| **The replay leaves out rows that do not fit** | Chosen. Such a row was written after the older folder, so it is among the accepted losses. NULLs under a lost default were already left out there. |

**We first missed the drop.** We let a dropped column come back, as 0.5.1 did, and kept up to 4,096 dropped columns in each mark to know their types. `RandomLossTest` then failed on 3 of 300 seeds.
A flush after the drop had left out a value that was written *before* the older folder, and an older object showed the value that it had overwritten. So the column is dropped again.
That also made the mark simpler: it lists the present columns, at 2 or 3 bytes for a plain one, and the next id.

**We then missed the columns that a change adds.** `INTEGER` to `DOUBLE PRECISION` hides the field behind a new id, and a default can be stored in a hidden column. Both were taken for lost additions.
An outside test found that a row which had been `(1, 'old')` and then `(2.5, 'new')` read `(1, 'new')`, and that new rows read a default which they never had. The mark now says which hidden column a field reads, and the salvage puts those columns back under their lost ids.
A mark of 0.5.1 shows only that an unknown id stores NULL, so its table is refused.
A row that is only in the log lacks the value. If it would read a constant default instead, the replay leaves it out. Leaving out every row with an unknown id would lose rows from before the older folder, whose column was dropped, so the table records where the lost ids begin.

A view that reads a changed column would have barred the change, so the lost history had dropped it. The salvage drops it again. 0.5.1 kept the view and left the field unmended.

## Data of earlier releases

Refusing every manifest from before version 6 would have been the shortest rule, and would have refused every busy table of a cluster in mid-upgrade. Marks of 0.5.1 do list the fields with defaults, so they prove a table in which no column can be widened in place. Tables that collectors made are all of that kind. Such a mark shows no drop, so there a dropped column comes back as it did in 0.5.1, among the losses that the manual lists.
Idle regions flush once when version 6 is turned on, so that a folder from before then can still prove their tables.

Such a mark lacks a field that 0.5.0 had dropped. So it counts only if the older folder's storage nodes ran 0.5.1, which `Build.isUpgraded` records. The same fact says whether every split left a note.
A storage node's registration would overwrite it, and so waits for the salvage.

A refused region gets a manifest name that no object can have. No owner can then open it, and no backup, split or compaction can take it for empty. A flag in the region's orders would have needed a check in each of those.

**What no salvage can know.** Two lost histories that earlier releases ran leave no trace:

- Under three coordinators, they could withdraw a write without a note. A disk that had stored the write then looks as it does when the write was kept. Its client got a 503, and it can appear. Only refusing every region with any log would prevent that.
- The cluster went back from 0.5.1 to 0.5.0, gave a field a default and a NULL, dropped the field, and upgraded again.

The flush at version 6 takes every region past the first, and its mark refuses the second.

## A lost TTL

A model-run outside test raised a TTL, lost that change, and found that the rows which only the raise had kept expired at once. A second raise did not bring them back. 0.5.1 does the same.

| Option | Verdict |
|---|---|
| Repeat a raise that a flush mark shows | Built, but not enough: an idle region does not flush, so any TTL may have been raised. |
| A raise flushes first | It would need room on the disks, under a version that has not committed. |
| Treat every TTL as just shortened | Rows would go after the undrop window, which may be none. That is still a guess. |
| Take every TTL off | It needs no new state, but shows expired rows and forgets the lengths. |
| **Every TTL hides, and deletes nothing until it is set again** | Chosen. It is a shortening that never becomes final, so corrections and views already treat it rightly. The price is one statement for each table, and disks that grow until then. |

A second raise must not show a range with holes. So each mark records the time from which its region has deleted nothing, and the table's limit is the latest of those. That also covers a lost shortening.
The salvage reads the marks of known manifests too, since the catalog does not say how far they deleted. A mark counts only if it is of a lost version, or has the catalog's TTL and limit: an older one would hide rows that were backfilled since.

A `DELETE` that finds only expired rows writes no manifest, so the limit is also no earlier than what had expired at the older catalog's last change. We first meant to take that catalog's stored time, but a coordinator that starts on the folder moves it on before the loss is accepted.

## Serial values

A client can insert any value and delete its row, and a compaction leaves no trace of it. So no gap is safe, and the operator names the next value with PostgreSQL's `RESTART WITH`. Unlike there, it never goes back, since a repeated key merges rows here and raises no error.

## Withdrawals

A group now waits for a note as a lone coordinator did. While no replica can sync an empty file, the region's queries wait.
Our first test of this passed without the fix: the simulator's loss of power had kept a note that was never synced. The test now removes such files.

## Tests

`SalvageTest`, `LostFlushTest`, `LostTtlTest`, `WithdrawnWritesTest` and `AcceptedLossTest`. With the earlier code, 22 of the 77 simulated cases failed.

`RandomLossTest` loses the second half of a random history. Its usual 30 seeds catch three of four planted faults:

| Planted | Seeds that fail |
|---|---|
| A lost widening is not repeated | 5 |
| A replay keeps rows that do not fit | 1 |
| A lost default is not repeated | 1 |
| A lost drop is not repeated | 0. `LostFlushTest` has that case. |
