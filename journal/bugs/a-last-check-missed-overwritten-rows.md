# A last check missed overwritten rows

**Found by** a model-run outside test of the connectors.

**How it showed.** A `DELETE` with a subquery removed rows that never matched, if a field that it tests was overwritten after the staging.

**Cause.** The check looked for misjudged rows among the stored ones, and not the staged ones.

**Fix.** `StagedRule` looks up only tags and times. For a condition on a field, `Implication` must show that the staged rule implies it.
Looking up nothing was tried first, but `NOT IN` then timed out while its list grew.

**Test.** `SecondReadingTest.aRowIsJudgedAsItWasStaged`, `ImplicationTest`.
