# An export across a rename passed for whole

**Found by** a model-run outside test of the clients.

**Showed.** The table was renamed and made again during an export, which exited with 0 and a quarter of the rows.

**Cause.** Each page is a query of its own, by name.

**Fix.** Asked with `Tallow-Trace: tables`, a gateway names the tables that a query read, each with its last change that did more than add columns. The export fails if
that differs from its first query's, or if the table has gained a tag by the end.

**Rejected.** Comparing the table's id before and after, which misses a rename there and back. One long query, which no failover would survive.

**Test.** `ImportExportTest.anExportFailsIfItsTableChanges`.

**Cost.** Two more small requests. A change of the TTL also fails a running export. A gateway of 0.3.0 sends no such header, so only the tags are compared.
