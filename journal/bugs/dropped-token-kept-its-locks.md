# A dropped token kept its locks

**Found** by a model-run outside test of the guards. An idle session of a dropped token blocked all inserts into a table.

**Cause.** The gateway renewed locks and staged tables without looking at the token.

**Fix.** Both renewals stop with the token, and the leader lets them expire.

**Test.** `LockLeaseTest.aDroppedTokenLosesItsLocks`.
