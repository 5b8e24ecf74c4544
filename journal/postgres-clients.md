# Checking SQL against PostgreSQL, and what its clients needed

**The oracle.** Tallow and a real PostgreSQL get the same seeded rows, with nulls, overwrites and two changes of the
clocks. Random queries then run on both through pgjdbc, in three session zones, with the rows in memory, flushed,
spread over two flushes and memory, and compacted. Sums of doubles depend on their order, so values are compared to
nine digits, and the columns used in `HAVING` and `ORDER BY` hold quarters, whose sums are exact.

What it found in the first version:

| Found by | Fault |
|---|---|
| A random query, after more than 2,000 had agreed | A `DISTINCT` aggregate with `GROUP BY` over no rows made one group too many, and crashed |
| Written edge cases | `time < '9999-12-31'` and `'infinity'` were out of range. Such bounds are now clamped in comparisons. |
| Every query that returned an interval | See below |
| 200,000 mangled statements | A stray word in a `WITH` column list gave an internal error |

**Intervals went out as text at first.** pgjdbc does not know that type by heart: reading one makes it join `pg_type` to
`pg_namespace`, and there were no joins. Answering that query by its text was ruled out. They are intervals now that
[the catalog is tables](catalog-as-tables.md). Result columns still never name their table, since pgjdbc would look it up.

**Transactions.** psycopg and a JDBC fetch size both send `BEGIN` unasked, so refusing it would lock those clients out.
Accepting `ROLLBACK` after a write would be a lie. [Transaction blocks that undo nothing](transactions-that-undo-nothing.md) has the rules.

**Prepared statements hold syntax, not plans.** Each run binds against the current schema, which costs microseconds.
The one thing to remember is which columns the client was told about: pgjdbc stops asking after the fifth run, and would
decode a changed column by its old type. A mismatch gives PostgreSQL's own error code and routine name, on which the
driver prepares the statement again.

**Passwords travel in clear text inside TLS.** SCRAM needs a stored verifier for a named user, and we keep only a hash
of each random token. A gateway with a certificate therefore refuses clients without TLS before it asks for one.
