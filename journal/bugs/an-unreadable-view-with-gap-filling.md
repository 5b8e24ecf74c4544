# A materialized view with gap filling that could not be read

**Found by.** A model-run outside test of changes to rows.

**Symptom.** Grouped by every tag, it failed with "the plan lacks Column".

**Cause.** Inlining replaced columns that the step for gaps refers to by id.

**Fix.** Those columns stay.

**Test.** `StatedMeaningTest.aMaterializedViewFillsGapsOfEverySeries`.
