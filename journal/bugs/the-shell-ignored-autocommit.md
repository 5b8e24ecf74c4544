# The shell ignored AUTOCOMMIT

**Found by** a model-run outside test of an earlier fix.

**Showed.** After psql's `\set AUTOCOMMIT off`, the shell printed its help and went on to commit each statement.

**Cause.** Only a refused `BEGIN` stopped it.

**Fix.** That command is an error too, and nothing runs until `ROLLBACK` or `COMMIT`.

**Test.** `SqlShellTest.nothingOfARefusedTransactionIsSent`.
