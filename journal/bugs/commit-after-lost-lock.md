# A transaction committed after it had lost its lock

**Found** by a model-run outside test of the procedures. A migration lost its lock while its gateway was cut off. It then unlocked, committed, and overwrote the next holder's row.

**Cause.** The gateway ignored the leader's answer to the unlock. The commit named no holder, so the leader had nothing to check.

**Fix.** `HeldLocks` remembers until the transaction ends that an unlock was not confirmed as that of a held lock. Schema changes, corrections and the commit then get `40001`.

**Test.** `LockLeaseTest.aLossOutlastsTheUnlockUntilTheTransactionEnds`.
