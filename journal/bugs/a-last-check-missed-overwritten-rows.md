# A last check missed overwritten rows

**Found by** a model-run outside test of the connectors.

**How it showed.** A `DELETE` with a subquery removed rows that never matched, if a field that it tests was overwritten after the staging.

**Cause.** The check looked for misjudged rows among the stored ones, and not the staged ones.

**Fix.** It reads no rows of the table. `Implication` must show that the new condition covers the staged one.

**Test.** `SecondReadingTest.aRowIsJudgedAsItWasStaged`, `ImplicationTest`.
