# Two runs of long texts could never be compacted

**Found by** a model-run outside test of the storage engine's fixes.

**Showed.** Three series had two columns of 8 KB texts, and a second flush put late rows between the first one's. On a storage heap of 200 MB every compaction was refused for memory,
and `SELECT *` was cut off.

**Cause.** When a charge did not fit in what a turn had reserved, `Scratch` reserved all of it again, not just the missing part. Decoding charges three times a chunk's texts and
gives most of that back, so a turn held megabytes that it did not use. [Texts also stayed charged too long](decoded-texts-charged-for-a-whole-turn.md).

**Fix.** `Scratch` reserves only what is missing.

**Wrong guess.** That the runs' chunks were too large to be merged at all. They fit.

**Test.** `OverlappingTextsTest`, `MemoryBudgetTest.scratchReservesOnlyWhatIsMissing`.

Texts that are not Latin, and more runs, were still refused until [the sieve](overlapping-runs-that-did-not-fit.md).
