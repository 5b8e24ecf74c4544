# A microsecond names its row

**Problem.** Line protocol has nanoseconds by default, and PostgreSQL's protocol has microseconds. A driver read `.123456` for a row at `.123456389`.
A query for that time found nothing, an upsert made a second row, and a `COPY` out and in merged two events that were 300 ns apart.

| Option | Verdict |
|---|---|
| Send nine decimals | psycopg refuses or misreads them, and the binary format cannot hold them. |
| Round times as they are stored | It would merge collectors' rows, and change stored data. |
| Refuse results that have nanoseconds | Every dashboard over such data would fail. |
| Let the session read the column as `date_trunc('microsecond', time)` | `INSERT ... SELECT` and `time::text` would lose nanoseconds, and the planner would no longer recognise the time column. Writes would still need a lookup. |
| Remember the times that a session has read | It needs unbounded memory, and pools send the correction over another connection. |
| **A whole microsecond from such a client stands for the times within it** | Chosen. It needs no state, and a comparison becomes a range that scans already serve. |

A write needs the stored time, so `StoredTimes` scans the time column around the statement's keys first. For one row that scan covers one microsecond of one series.
Two ways to avoid the scan were not built. The owner could look the row up as it writes, but writes never read objects today. The catalog could record whether a table
has ever had nanoseconds, but the tables of earlier releases would not say.

**What stays exact.** Two stored times are compared exactly, so that joins on time keep their plans and do not pair distinct events. A client that copies times into a
staging table and joins that to the original must therefore copy `time::text`. `INSERT ... SELECT` from the staging table does find the original rows.

`CopiedTimes` remembers 12,000 to 24,000 rows. A larger result that is sorted by a field can have a merging pair further apart than that, and is then not refused.

**Trailing zeros.** A tester expected `.123456000` to be exact. It is not, because the rule goes by the value: a client that pads the microseconds it read to seven or nine decimals must still find its row.

**Cost.** One run each of a whole process on a crowded machine, in processor seconds. The later build has other changes too, so these are upper bounds.

| | 0.4.0 | With the lookup |
|---|---|---|
| `COPY` of a million rows in order of time | 3.1 | 6.4 |
| The same, shuffled | 3.1 | 5.1 |
| 1,000 single `INSERT`s | 4.7 | 8.1 |
