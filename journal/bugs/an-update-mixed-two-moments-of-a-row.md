# An UPDATE mixed two moments of a row

**Found by** a model-run outside check of clients' histories.

**How it showed.** An `UPDATE` with a subquery computed a sum from a collector's write, but without the `UPDATE` that came before that write. 0.5.0 does not have this bug.

**Cause.** The snapshot was taken while the first `UPDATE` was staged, and that one then counted as later.

**Fix.** A snapshot notes an unsettled correction that a write has overtaken. If that correction then changes what the statement may have read of its own table, the statement runs again.

**Other tables** are read as a `SELECT` reads them. Waiting there would let one long `UPDATE` of a busy table fail every statement that reads it.

**Test.** `HalfSettledTest.aRowIsNotReadWithAWriteButWithoutTheCorrectionBeforeIt`.
