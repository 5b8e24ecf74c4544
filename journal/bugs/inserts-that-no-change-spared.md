# INSERTs that no change spared

**Found by** a model-run outside test of schema changes.

**How it showed.** With a `DROP COLUMN` pending and the coordinators away, an `INSERT` or `EXPLAIN` that did not use the column got only 503s. The same row as line protocol was stored.

**Cause.** Only line protocol and plain queries told regions which columns they use.

**Fix.** `INSERT` and `COPY` send the columns that they fill or update. `INSERT ... SELECT`, `EXPLAIN` and the description of a prepared statement send their names.

**Test.** `SparedRequestsTest.insertsAndPlansAreSparedToo` failed before the fix.

**Cost.** Each batch of an `INSERT` carries a few more bytes.
