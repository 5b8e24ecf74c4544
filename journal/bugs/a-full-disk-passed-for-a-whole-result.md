# A full disk passed for a whole result

**Found by** a model-run outside test of the clients.

**Showed.** `tallow sql ... > file` exited with 0 though the file was cut short.

**Cause.** `System.out` keeps its errors until it is asked.

**Fix.** Every command asks before it exits with 0.

**Test.** `SqlCommandTest.outputThatCannotBeWrittenFailsTheCommand`.

**Cost.** A command whose reader leaves early, as `head` does, can exit with 1.
