# Subqueries in several rows of VALUES

**Found by** a model-run outside test of the connectors.

**Showed.** An `INSERT` could have a subquery in its `VALUES` only if it had one row.

**Cause.** The parser turned a single such row into a `SELECT`, and had no form for more.

**Fix.** Several rows become a `VALUES` query, whose values `InsertSelect` binds to the types of their columns.

**Test.** `InsertSelectTest.severalRowsOfValuesMayHaveSubqueries`.
