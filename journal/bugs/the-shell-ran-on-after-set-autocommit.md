# The shell ran on after SET autocommit = off

**Found by** a model-run outside test of the tools.

**Showed.** The server refused the `SET`, and the shell then committed each pasted statement. It did the same after an indented `\set AUTOCOMMIT off`.

**Cause.** The shell stopped only after a refused `BEGIN`, or that shortcut at the start of a line.

**Fix.** It stops after all three, until `ROLLBACK` or `COMMIT`.

**Test.** `SqlShellTest.nothingOfARefusedTransactionIsSent` covers the `SET`.
