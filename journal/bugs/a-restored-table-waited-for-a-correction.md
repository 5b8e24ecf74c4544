# A restored table waited for its original's correction

**Found** by a model-run outside test of the operator's tools. For a minute after a restore, writes that relied on a stored row got a 503.

**Cause.** The backup held a staged correction. `Deletions` took it for a delete that might still commit, until the compactor discarded it.

**Fix.** Both now ask whether the stage is another table's. A restored table never gets its original's id, which it could in another cluster.

**Test.** `WholeBackupTest.aCorrectionThatWasStagedInTheBackupHoldsUpNoWrite`.
