# A block of changes is one procedure

Two renames between `BEGIN` and `COMMIT` were half applied in 19 of 40 tries, because a collector made the table again in between.

## One list, worked out twice

A session keeps a list of changes, and binds against the draft that they make of its gateway's catalog. The coordinator gets the list and builds its own draft with the same code.
Sending the resulting schemas would have been simpler, but each column that a collector added meanwhile would then be a conflict.
A table gets one new version however many statements touch it, because a region follows only one step at a time.

The procedures for creating, altering, truncating and dropping tables and for views became this one. Their records remain as `Version4Steps`, without logic,
since a cluster must be able to go back to 0.4.0 until version 5 is on.

## Rows

These options were compared on paper; only the chosen two were built.

| Option | Verdict |
|---|---|
| Keep all rows in the gateway until the commit | pandas creates a table and fills it with any number of rows |
| Copy a small table at its first write, and swap the copy in | Each `BEGIN; INSERT; COMMIT` would copy the table, and conflict with any other insert |
| Hidden regions that only one gateway knows | It needs a second way to learn routes, through failovers and splits |
| **A staged table: an ordinary one under a reserved name** | Taken for new and truncated tables. The commit is a rename. |
| **Rows in the procedure, stored while their table is held** | Taken for existing tables. They are in the Raft log once for each step, hence the limit of 4 MiB. |

Carried rows name their columns and not ids. The first design sent encoded batches, but a collector's new column takes the id that the draft had given to the block's.

The hold begins at the commit and not at the mark. Otherwise a block that waits for one region's failover, or for an operator, would stop all its tables.

At first a running query went on across a version that only added rows, as it does across new columns. The simulator then found queries that read a table twice,
once on each side of the commit, in five of its first nine runs. Such a query now starts again.

All of a block's updates and deletes of one table are folded into one listed correction, since a region stages only one at a time. It is prepared before the commit,
which checks that the rows are unchanged, and takes effect while the table is held. Deleting each row and writing it again whole would have been shorter, but would undo a write to another field that arrives after the check.

## What is refused

PostgreSQL locks a table from its `ALTER` on, so "add a column, copy into it, drop the old one" loses nothing there. Here writes go on, and those between the copy and the commit would be lost.
Checking at the commit that no row has arrived needs a barrier in each region, and would always fail under live writes. So the drop is refused when it is sent.

A wrong guess: a `TRUNCATE` was at first simply applied at the commit. A program that truncated in one transaction and loaded over a second connection then lost its rows without an error.
The gateway now asks the owners for their counts of written bytes at the statement and again at `COMMIT`, and fails the block if they differ.

With a planted fault that stored a block's rows 30 ms after its commit, without the hold, both random runs of `BlocksTest` failed. Without it, the swap was half applied in 0 of 20 tries.
