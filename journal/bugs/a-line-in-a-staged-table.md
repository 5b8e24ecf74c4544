# A line in a staged table

**Found by** a model-run outside test of the procedures.

**Showed.** A line that named an open block's staged table was committed with that block.

**Cause.** Only SQL passed over such names.

**Fix.** `TablePlan` refuses them to collectors.

**Test.** `BlockConflictsTest.aLineCannotReachAStagedTable`.
