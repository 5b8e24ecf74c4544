# The shell carried on after a refused BEGIN

**Found** by a model-run outside test of the connectors. It was a lead from reading the code: in `tallow sql`, a pasted `BEGIN; TRUNCATE t; ROLLBACK;` would empty the table.

**Cause.** The shell sends each statement as a request of its own, and went on after any error.

**Fix.** After a refused `BEGIN` it sends nothing until the transaction's end.

**Test.** `SqlShellTest`.
