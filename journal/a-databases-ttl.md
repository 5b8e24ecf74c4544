# Tables follow a raise of their database's TTL

A table copied its database's TTL once, when it was made. A model-run outside test made a table by a write under a TTL of 20 s, and raised the database's to ten years.
The statement succeeded without a word, and the row was gone 25 s later. Users of InfluxDB expect retention to belong to the database, so they would find out only after the loss.

| Option | Result |
|---|---|
| Only name the tables in the reply | Drivers hide notices, so a script would still lose rows |
| Raise every table | Overrides a short TTL that somebody chose, perhaps by law or for room |
| Look the TTL up in the database at each use | A shortening would then remove rows from every table at once. Regions also judge expiry by the table's version alone. |
| Record each TTL's origin, and raise the tables that took theirs from the database | Chosen. The reply names the others. |

The raise is part of `alter_database`, which already marked every table and gave each a version in one entry. So it has no new step, and also works at cluster version 5.

## Tables without a record

They can be left alone, or raised if their TTL equals the database's. Each guess is sometimes wrong. The first loses rows for good, while the second keeps rows until somebody shortens the TTL again. So they are raised.
A table whose database was raised under an earlier release has another TTL than the database. It is left alone, and named.

## Where a table could still fall behind

The rule is an invariant: a table that follows never has a shorter TTL than its database. Stating it that way showed two more cases.

- A gateway turned `'default'` into a length, and the statement then queued behind the raise. The leader now takes the longer of the two.
- A table was dropped during the raise, and came back. It gets the raise as of its drop, since nothing deleted its rows meanwhile.
  At first `UNDROP` applied it. That missed every table without a record, since only the raise knows which TTL the database had. An outside test lost the rows of two such tables, so the raise now changes dropped tables itself.

Materialized views do not follow. Their default is to keep buckets for ever, and the reply names one that has another TTL.

## Tests

Without the raise, five of the six cases of `DatabaseTtlTest` failed, and so did `WritePathsTest` with its new statements. With it, `WritePathsTest` passed 700 seeds, and `StatementPairsTest` every pair with the new statement.

On real processes, a new gateway worked with a leader of 0.5.1, and a new leader with a follower of 0.5.1. A leader of 0.5.1 raises no table, and a new gateway then names them all.
