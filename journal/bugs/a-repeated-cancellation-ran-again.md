# A repeated cancellation of a hand-over ran again

**Found** by a tester. A cancellation that was repeated under its `Idempotency-Key` began a second procedure. A late repeat could so cancel a later hand-over.

**Cause.** A key is bound to the operation's text. That text had the number of the present hand-over, which the gateway looks up at each try.

**Fix.** The text has 0 in place of the number. That is also what a gateway of 0.6.0 finds once the cancellation has succeeded.

**Cost.** Amid an upgrade, a first try through 0.6.0 still has the number in its key. Its repeat then runs again, as it does in 0.6.0.

**Test.** `OperationKeysTest.aCancellationIsOneRequestWhateverHandOverItFinds`. `aCancellationsTextIsAlsoThatOfRelease060` shows the cost, and is expected to fail.
