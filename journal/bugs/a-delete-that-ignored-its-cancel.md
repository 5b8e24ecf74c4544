# A DELETE that ignored its cancel

**Found by** a model-run outside test of the connectors.

**Showed.** After Ctrl-C in psql, a long `DELETE` ran on and committed.

**Cause.** A driver's cancel only raised a count in the session, which corrections never read.

**Fix.** It now also interrupts the statement, as `pg_cancel_backend` does.

**Test.** `OneOutcomeTest.aCancelBeforeTheCommitLeavesNoTrace`.
