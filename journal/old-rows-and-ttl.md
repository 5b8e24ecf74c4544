# Old rows, after a TTL is raised or a backup outlives it

## A backfill after the TTL is raised

Expired rows are hidden at once and deleted later. So that raising a TTL does not bring some of them back, the schema remembers
`expiredBefore`. In 0.1.0 that limit was for ever, and a backfill after `ttl = 'none'` was refused as expired.

| Option | Against it |
|---|---|
| Drop the limit | Whichever expired rows had not been compacted away would return, with holes |
| Keep a limit for each run in the manifest | A new stored format, and a case in every reader |
| Delete the rows inside `ALTER TABLE` | It would hold the table's lock for a rewrite, and does nothing for tables that 0.1.0 has already altered |
| **Delete them when a write first needs those times** | Chosen: `Backfills`. That write waits, as it does for a new column. |

The gateway has every region flush and rewrite the runs that reach before the limit, and then lifts the limit by an ordinary alter.
That alter names the version that was purged, so a TTL change in between voids it. A crash in between loses only work.
Minute summaries outlive compactions, so a purge discards them too.

## Restoring

A restored table kept its TTL, so an old backup "succeeded" with empty tables.

Always lifting the TTL would make a restored fleet fill its disks unnoticed. Refusing every table with a TTL would stop restores that lose
nothing. So the restore reads the manifests for the oldest stored time, before it copies, and stops only if the TTL reaches into the backup.
A backup now records what had expired when it began, so `--ttl none` returns exactly the rows that were visible. A backup by 0.1.0 lacks
that, and may return a few more.

`CREATE TABLE` still does not inherit the database's TTL. 0.1.0 documented that it keeps rows for ever, and a changed default would
delete them. It can ask with `ttl = 'default'`, as `tallow import` does.

## A mistyped TTL, and a clock that leaps

In 0.4.0, `ttl = '10 days'` for `'10 years'` left 10 of 3,001 rows, even if it was taken back at once. A lone host that started with its clock
ahead deleted everything. In both cases the limit of expiry jumps. The rule is now that a jump hides rows at once, and deletes them after the undrop window.

| Option | Against it |
|---|---|
| Keep every expired row for a window more | A TTL of three minutes would hold 21 times as much, all the time |
| Let each owner wait a window from when it saw the jump | The coordinator must know what a raised TTL can bring back, and every move would start the wait again |
| Trust the clock up to the time of the region's last flush | One flush under the wrong clock, and a second start would believe it |
| **Record a shortening in the schema, and let each process follow leaps late** | Chosen: `TtlCut` and `SettledClock` |

The cost is that a storage node deletes no inherited rows in its first hour. A lone host whose TTL is raised in that hour cannot tell which rows
had really expired. It hides none of them, since the opposite error is a loss.
