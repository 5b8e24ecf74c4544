# A commit relied on rows that had changed

**Found by** a model-run outside test of transactions.

**How it showed.** A transaction's `INSERT` left a NULL in a `NOT NULL` column, or mixed its row with another client's. A `TRUNCATE` removed rows that were written after its reply.

**Cause.** The block did not record whether the `INSERT` had found its row. A `TRUNCATE` was watched only after `BEGIN`, and a region that was being split counted as unwritten.

**Fix.** The block records those rows, and its commit compares them. The watch also starts at `BEGIN` and at a Flush. A region that reports no count fails the statement with a 503.

**Test.** `BlockConflictsTest`. Only the outside test's script covers the split.
