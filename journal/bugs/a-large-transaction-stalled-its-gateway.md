# A large transaction stalled its gateway

**Found by** a run of CI at a load of 190, in which `BlockConflictsTest` lost its connection during a transaction that inserts 100,000 rows.

**Cause.** We gave the gateway's thread a core beside five busy loops. In one of two runs, one turn took 3.7 s, and the stall guard closed every client's connection.
That turn completed 50,000 rows with their defaults, found the keys in doubt and planned their look-up. Each later look-up also merged all of the transaction's earlier rows at once.

**Fix.** Each pass over more than 5,000 rows has a turn of its own, and the look-up is planned on a worker. A scan merges the transaction's rows 20,000 values at a time.

| Processor time of the longest turn on a cold server, s | Before | After |
|---|---|---|
| The `INSERT` of 100,000 rows | 0.69, 0.69 | 0.21, 0.16 |
| The next statement | 0.30, 0.69 | 0.03, 0.03 |

Beside the five busy loops, both runs then kept their connection, and the longest turn took 1.7 s.

**Considered, and not built.** Smaller pieces of a load would shorten every pass. But each piece's look-up merges the earlier rows anew, so the work would grow with the square of the pieces.

**Left.** One pass over a piece of 200,000 values still takes up to 0.2 s on a cold gateway.

**Test.** `ShortTurnsTest`. Before the fix, one turn did 87% of a load's work, and 99% of a query's.
