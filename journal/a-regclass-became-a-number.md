# A regclass became a number

**Found by** a lead from model-run testing, checked beside PostgreSQL 15. `INSERT INTO t VALUES ((SELECT 'a'::regclass))` stored the oid's digits as the text.

**Cause.** A `regclass` is an oid with a `Label`, which a scalar subquery, `CASE`, `coalesce`, `greatest`, `VALUES` and set operations dropped.

**Fix.** They pass on a label that all their values share.

**Test.** `CatalogQueriesTest.aRegclassStaysANameOnItsWayToAText`.

**Left.** Arrays, aggregates and window functions of a `regclass` give numbers: `anArrayOfRegclassShowsNames` is expected to fail. No fix was tried, since a label cannot yet describe an array's elements.
A model-run outside test of the fix found the same through `WITH RECURSIVE`: `aRegclassKeepsItsNameThroughARecursiveQuery`. Cast to text first. `'a'::regclass` directly in an INSERT's `VALUES` is refused.
