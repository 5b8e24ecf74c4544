# A regclass became a number

**Found by** a lead from model-run testing, checked beside PostgreSQL 15. `INSERT INTO t VALUES ((SELECT 'a'::regclass))` stored the oid's digits as the text.

**Cause.** A `regclass` is an oid with a `Label`, which a scalar subquery, `CASE`, `coalesce`, `greatest`, `VALUES` and set operations dropped.

**Fix.** They pass on a label that all their values share.

**Test.** `CatalogQueriesTest.aRegclassStaysANameOnItsWayToAText`.

**Again.** A model-run outside test of that fix found numbers in arrays, aggregates, windows and recursive queries, and a `CASE` with a `regclass` and a literal refused.
A label may now describe an array's elements, which `LOOKUP` turns into names. It also passes through any `WITH` query that is used twice, and a literal beside it is read as a name.
`catalog-queries.sql` compares these with PostgreSQL.

**Wrong guess.** That a plain oid wins over a `regclass`. In PostgreSQL the first one does, and in a `CASE` that is the `ELSE`.

**Refused.** A cast to `regclass[]`, and `'a'::regclass` directly in an INSERT's `VALUES`.
