# Deletes and updates

A faulty sensor's rows could not be removed, and a limit could not be set back to NULL. The hard parts are that a row's fields may lie in several runs,
that an `UPDATE` must never run twice, and that a statement which failed for its client must not touch rows written afterwards.

## Within a region

Only the chosen design was built. The others were judged by reading the code that they would change.

| Option | Against it |
|---|---|
| A record in the log, masks over memtables, and updates applied in pieces after the commit | Replay, heirs and flushes must all learn of it. Each region must record how far it has got, and the statement is evaluated twice: once to check it and once to apply it. |
| Keep the statement in the manifest, and apply it at each read | Expressions become a stored format whose meaning can never change. Every scan must load the fields of the condition, and could fail on them. |
| Tombstones for single rows, in objects | The merger, the sieve and last values each need a new case, which tables without deletes would pay for |
| Rewrite the affected objects before the commit | One row costs 8 MB, and a year costs a year |
| **Flush, then stage masks and a run of new values in the manifest** | Chosen. It costs a flush and two manifest commits in each region, and waits for a compaction that is under way. |

A mask names its objects, not a position among the runs. So compacting only the newer runs cannot lose it, and a split's children each keep their own.
Staging is the check: an error on the last row leaves a stage that is thrown away. Taking effect removes the stage, so it cannot happen twice.

A mask must stay small, since every flush writes it again. Where the matches are too scattered to list, it covers more, and the rows that it should have spared are written again.

## Across regions

The commit must come after every region has fixed its place, and those places must come before the client's reply.

| Option | Against it |
|---|---|
| A deadline in the request | A right answer would depend on clocks |
| The gateway fixes the places before it submits | Two statements could run in the other order than their places, and one increment would be lost |
| **The leader asks the gateway, just before the commit, whether the client still waits** | Chosen. It costs one round trip. |

Joins, `RETURNING` and upserts need more than one row at a time. The gateway runs those as a query, and sends each row with the values that it read.
The owners refuse the whole statement if one has changed, and the gateway starts again.

A wrong guess: the state's index seemed a free rising id. It counts only changes to the cluster's state, and a rolled-back correction makes none. The next one got
the same id, which the owners took for a late repeat, and the table hung. The test of twelve concurrent increments found it.

## What timing and testing changed

Each correction adds a run, so the first version started a compaction after each. Right after loading 10 million rows, an upsert of one row took 1.75 s, against 70 ms on a
small table, probably because it waited for that compaction. Now only every twelfth correction starts one.

The procedure first held its table's whole lock, and a collector's new field got 503s for as long as it ran. Corrections and additions by writes now share that lock.

| Planted fault | Caught by |
|---|---|
| Commit without the gateway's answer | The simulator, in 4 of 4 cases |
| Run a repeat under the same key again | The simulator, in 4 of 6 seeds, and `tallow check promises` |
| Keep the digest | `CorrectionTest` |
| Keep the minute summaries; keep the stored minutes | The model test, in 5 and in 2 of 40 seeds |
| Put the new values after later flushes | The model test, in 1 of 12 seeds. One seed of the simulator missed it. |
| Let a backup copy a half-applied statement | The simulator. The first form of that test missed it, since its stuck region held up the backup too. |
