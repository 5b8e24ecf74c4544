# The catalog is tables, and its types are labels

**Problem.** SQLAlchemy could not connect, and psql's `\d`, JDBC's metadata and every table picker failed. Each tool sends its own
queries, and changes them between releases, so matching their texts would break with the next one.

**Tables.** One resource lists each catalog table's columns and their usual values. Code gives only the columns that differ between rows, and a
table that no code fills is empty. Most are: tools join `pg_description`, `pg_inherits` or `pg_policy` only to find nothing. The tables that
drivers read as they connect need no coordinator, so a client can connect and query while those are away.

**`regclass` and `int2vector`.** A `regclass` is a number that prints as a name, and `indkey` is an array that prints with spaces and counts from 0.

| Option | Why not |
|---|---|
| Plain text and plain arrays | `'t'::regclass = oid` must compare numbers, and SQLAlchemy 1.4 splits `indkey::varchar` at spaces |
| Real value types | Printing one needs the catalog, which evaluation on a storage node does not have |
| Functions as subqueries of the catalog | An operand can be bound twice, and two such subqueries are not equal for `GROUP BY` |
| **A label around a plain value** | Chosen. The binder turns it into a lookup where it becomes text. It is lost in a `UNION`, where the oid shows. |

These were weighed, not built. One wrong guess: we took `oid` for just another name of `bigint`. asyncpg learns about an array type by a query whose own parameter is
an `oid[]`, which it knows by heart. Described as `bigint[]`, that query would need itself. So `oid` is a real type.

**What the real clients found** once the tables were there was no missing table, but three spellings: `~~` for `LIKE` from pgjdbc and postgres_fdw, a
quoted schema in a type's name from asyncpg, and `current_setting` of a column from psql.

**postgres_fdw** begins every transaction with `REPEATABLE READ`, and has no option for less. Tallow has no snapshots, and refuses what it cannot honour. Accepting the level from everyone would
mislead those who ask for it on purpose. At first any session named `postgres_fdw` was let in. That misled its users just the same: two counts in one transaction differed.
Now a connection must ask for the weaker level by name, with `allow_weaker_isolation`, which postgres_fdw can pass on in its `options`.
