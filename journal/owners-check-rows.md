# Owners check the rows that a write relies on

A write may leave out a `NOT NULL` field if its row exists. The gateway looked the row up, and a `DELETE` or a `TRUNCATE` could then take it away before the write arrived.
A write that came while a delete was staged even won against it. Either way, a row without its required field stayed.

| Option | Against it |
|---|---|
| Run such writes as corrections | Each would cost two manifest commits and need the coordinators. Some collectors send every row in two parts. |
| Hide rows that lack a required field | Every query pays, and a later whole write would bring the deleted fields back |
| Have the write carry a count of deletes from its look-up | Scans' replies and writes both need a new field, and any failover between them fails the write |
| **The owner looks the rows up again, in order with its deletes** | Chosen. Such a write is looked up twice, and waits for a `DELETE` of its time. |

Only the chosen option was built. `PartialWritesTest` failed in all four cases before it. Without the wait, `tallow check promises` finds the row.

## Inserts from PostgreSQL clients

Each of these first scanned for stored times with nanoseconds, which its client could not have seen. An insert for one region now just says that its times are microseconds, and the owner makes that check.
For new rows the owner needs no scan, since it knows that it has no later row with nanoseconds.

Three one-process servers took each statement in turn, on twelve cores of a busy machine. These are medians in ms.

| | 0.4.0 | With the scan | Now |
|---|---|---|---|
| One row | 2.80 | 2.63 | 2.05 |
| 50 rows of one farm | 2.88 | 2.77 | 2.18 |
| 50 rows of ten farms | 3.21 | 3.20 | 3.62 |

The last column has other changes to the write path too. Rows for several regions keep the scan, since one region must not store its rows while another refuses the statement.
Why they took 13% longer in this one run is not known.

## A lost connection

A backfill of 160,000 rows with `ON CONFLICT DO NOTHING` twice lost its connection in tests on a crowded machine. On one shared core, its pieces of 50,000 keys held the gateway's loop for 1.7 s and an owner's for 2 s,
and the statement failed. A gateway that stalls for 3.5 s closes all connections, which is the likely cause; the failed tests' logs were gone.
With pieces of 10,000, encoded and decoded on workers, the same run held no loop for a second, and passed.
