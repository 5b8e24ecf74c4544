# Transaction blocks that undo nothing, and still tell the truth

**The problem.** Drivers send `BEGIN` unasked, so 0.1.0 accepted it and kept one flag. With real drivers that misled in
five ways. `BEGIN READ ONLY; DROP TABLE w` dropped the table. A block went on after an error, and answered `COMMIT`. A JDBC
batch of three with a bad second row was reported as three failures, with one row stored. A few idle psycopg connections
used up the memory for queries. And psycopg could not read the quick start's row, whose time had nine decimals.

**The rule.** Follow PostgreSQL's states exactly, and count the changes in each transaction. Wherever PostgreSQL would
undo one, answer with an error that says how many stay. With no changes the two must be indistinguishable, and that can be tested:
3,000 random commands run on both, comparing the error code, the block's state and three settings after each.

That found one difference, and it stays. After a failed read-only block, PostgreSQL 15's `ROLLBACK AND CHAIN` opens a
block that can write. Ours stays read-only.

The refusal of a `ROLLBACK` is `0A000`. Class 40 would look natural, but it tells a framework that the work was undone and may be run again.

A refused `CREATE TABLE` used to count as a change, so the `ROLLBACK` after it failed for no reason. Now only a success
counts, and a 503 counts apart, as a statement that may have taken effect.

## Batches

| Option | Outcome |
|---|---|
| Store each row as it comes, and reply truthfully | What 0.1.0 did. Its replies were right, but pgjdbc marks every entry since its last Sync as failed, because PostgreSQL would have undone them. No reply can change that. |
| Hold writes until `COMMIT` | Not built. A block would not see its own rows, would have no bound on its size, and would still not be atomic across regions. |
| Hold the INSERTs that arrive before a Sync, check them all, then store them | Chosen. The client is not waiting for them yet, so the delay cannot be seen. |

PostgreSQL answers `INSERT 0 1` before it commits. We hold the replies too, so that a stored INSERT is never acknowledged
before it is durable.

Neighbours in one table become one write, which saves a sync for each row. psycopg 3's `executemany` of 10,000 rows took 13.0 to
13.9 s before and 0.32 to 0.46 s after (three warm runs, a default local cluster on a busy machine, so only an indication).

That speed brings a trap: two statements with `now()` could fall into one microsecond, and their rows would merge.
So within a batch each statement's `now()` is later than the one before.

A text of several statements is not batched. Its client gets each statement's own reply, and the error counts those that stay.

## Memory

A connection had one reservation, which grew to its largest query and was released when the transaction ended. Releasing it
whenever no result is open would have fixed the reported case, but one open cursor would then pin the peak of every other
query. So each statement has its own reservation, closed when its result ends, fails, is replaced or loses its client.

## Times

psycopg refuses nine decimals, or reads 123 ns as 123 µs. pgjdbc reads them as text, but changes to binary microseconds at
a statement's sixth run. Both formats now cut to microseconds. PostgreSQL would round, but that can move a row out of
the range or the day that selected it.
