# Connections' locks, and the history of changes

## Problem

Flyway takes an advisory lock. Liquibase and knex update a row of a lock table inside a transaction, and expect a second run to wait for that row.
Blocks are optimistic, so the second run would have got `40001` at its commit, after it had already acted as the holder.

## Where locks live

| Option | Outcome |
|---|---|
| In the leader's memory | Not built. Every election would release all locks, while Flyway goes on migrating over a second connection that nothing fences. |
| As locks of procedures | Not built. Those are held by steps that end, and a client could then hold up failovers. |
| **In Raft, with a queue in the leader's memory** | Chosen |

Each request states all of a connection's locks, with a sequence number, so repeats and late copies need no further rules. There was one exception:
a late copy of a connection's first request took the lock again after its release. The leader now remembers ended holders for as long as it would have kept them.

A time-out frees the locks of a silent gateway. It is safe because changes carry their holder's id, and because no lock is released while its holder's procedure runs (S21).
`SessionLocksTest` fails if either rule is taken out.

On four busy cores, taking and releasing a lock took 16 ms together. After a gateway was killed, the next holder got the lock in 8.4 s.

## Which statements wait

If every `UPDATE` waited for every open block, a forgotten transaction would stop corrections, against the promise that an open block delays no write.
If none waited, `FOR UPDATE` would mean nothing. So a row has two locks. Blocks take one, single statements the other, and `FOR UPDATE` both.

## The history of changes

A hidden table would hold any amount, but would appear in region counts, backups and balancing, and could not commit with the change that it records.
An entry in Raft commits with its procedure. The price is a limit of 8 MB for all tenants, within which the largest loses its oldest entries.

## The ticket of a single ALTER

The ticket of S18 cost a round trip of its own. It is now asked for while the catalog is confirmed. The table gives the median in ms of 120 statements, which took turns between 0.4.0 and this design,
with both clusters on the same four busy cores. Of nine rounds, these are the first, the fifth and the last three. The older cluster had been running for longer.

| | 1 | 5 | 7 | 8 | 9 |
|---|---|---|---|---|---|
| HTTP, 0.4.0 | 23.4 | 13.4 | 14.8 | 14.2 | 13.4 |
| HTTP | 23.6 | 13.2 | 13.8 | 13.3 | 12.9 |
| PostgreSQL, 0.4.0 | 21.7 | 13.2 | 14.6 | 13.8 | 13.2 |
| PostgreSQL | 25.3 | 13.5 | 14.1 | 13.8 | 13.1 |

Before those rounds, with colder coordinators, three runs over PostgreSQL gave 36, 26 and 22 ms against 25, 18 and 22. The early ticket's own gain was not measured apart.
