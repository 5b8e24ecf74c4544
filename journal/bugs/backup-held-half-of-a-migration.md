# A backup held half of a migration

**Found** by a model-run outside test of the operator's tools. A block added a column to two tables during a last pass. Only one restored table had it.

**Cause.** A change that only adds columns does not wait for the pass, and the pass takes each table's columns when its copy ends.

**Fix.** A block of several changes waits for the copies of all its tables, so the pass has none of it. A lone change still does not wait.

**Test.** `BackupsUnderChangeTest.aBlockThatAddsColumnsInTheLastPassIsWhollyLeftOut`.
