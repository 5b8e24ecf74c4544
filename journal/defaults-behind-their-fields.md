# Defaults are read from behind their fields

## Problem

Tenants' tools declare `DEFAULT` and `NOT NULL`. A write here merges into a row field by field, without reading it, and two collectors often write
different fields of one row in the same second. So a default has to apply to a new row only, and must never overwrite a value that anyone gave.

## Options

The first four were reasoned through and not built.

| Option | Why not |
|---|---|
| The gateway fills in every omitted field | A partial correction resets the other fields |
| The gateway looks the row up, and fills the field of a new one | A value that arrives between the lookup and the write is overwritten. Planted later as a fault, this lost values in both `ConstraintsTest` and `tallow check promises`. |
| New rows go through a correction, which fails if the row exists | Each write would cost a flush and a procedure, and need the coordinators |
| A kind of cell in the engine for which the first write wins | It changes the memtable, every block format and compaction. `NOT NULL` would still need a read. |
| **A field has a fallback, which is read where it stores nothing** | Chosen |

A constant default is the fallback itself. It costs a write nothing, and `ADD COLUMN ... DEFAULT` rewrites nothing. A default that varies, or that was changed later, is stored in a hidden
column, after a lookup has shown the row to be new. The field itself always wins, so the race after that lookup is harmless.

The same chain widens a column: the old column is hidden behind the new one, and converted as it is read.

Storing nothing now means "the fallback", so NULL needs a value of its own. A second hidden column that says "cleared" would have cost no value,
but every `UPDATE`, upsert and clearing write would have had to assign three columns. One reserved value in such fields needs no change to any of them.

## Cost

Two million rows in two regions, on four cores of a machine with a load of over 30. These are single runs, each the second of two.

| Query | ms |
|---|---|
| `sum(a + 0)`, a plain field that is read row by row | 164 |
| `sum(q)`, with `NOT NULL DEFAULT` | 152 |
| `sum(r)`, with a default and NULL allowed | 348 |
| `sum(n)`, widened from `BIGINT` to a double | 107 |

The real price is that such a field is an expression, so stored summaries and the index of last values do not serve it.

## Serial columns and UNIQUE

Both depend on the table's other rows. A sequence in the coordinators would need its own handling in backups, `UNDROP`, reloads and tables that an open block has made.
A counter in the table's schema follows the table through all of those. So such a write is a block, which commits only if no other block has written to the table,
and a lock makes writers wait in place of failing. The price is one writer at a time, and a scan for each statement: one `INSERT` into 50,000 rows with a unique column took 0.3 to 0.5 s.

A first version made every block that changed such a table's rows check for other writers. An `UPDATE` of one row then failed whenever another client inserted one.
Only blocks that take the turn check now.

A new constraint is checked against the stored rows by the gateway. The commit then holds the table, and compares its regions' counts of writes with those from before the check.
Scanning during the hold would let the change succeed under live writes, but would stop those writes for the length of the scan.

## Tables without a key

A hidden tag for each row would make a series of each. The hidden time numbers the rows instead, within a series that a gateway names at random and replaces after a million rows.
That needs no coordinator. `CREATE TABLE AS` stored two million rows of six columns in 9.8 s on the same cores.

## Open

A write that leaves out a `NOT NULL` field is accepted because its row exists. If that row is deleted before the write lands, the write makes a row with a NULL.
Only the region's owner could close that gap, and it would have to read before it logs.
