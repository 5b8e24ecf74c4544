# A reply took 7 s without coordinators

**Found** by a model-run outside test of recorded histories. A statement that needs a lock got its 503 after 7 s, against the promised 4.

**Cause.** It waited 3.5 s for the lock, and as long again to withdraw the request.

**Fix.** A release shares the deadline of the connection's oldest unanswered request.

**Test.** `LockLeaseTest.aStatementThatGetsNoLockDoesNotWaitAgainToReleaseIt`.
