# An INSERT during a slow backup stopped queries

**Found by** a model-run outside test of the fixes to corrections.

**Showed.** During a backup's slow last pass, one `INSERT` whose NULL cleared a value made its table's queries fail for 10 s.

**Cause.** The correction was staged, [which makes queries wait](an-insert-with-a-null-appeared-after-its-503.md), and then waited for the backup to copy its table.

**Fix.** It waits for that copy before it is staged. A pass that begins in between gets a single try.

**Test.** `BackupsUnderChangeTest.aQueryDoesNotWaitBehindAnInsertThatWaitsForASlowCopy`.
