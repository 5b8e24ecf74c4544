# A time-out that cancelled nothing

**Found by** a model-run outside test of the core.

**How it showed.** Under a database's `statement_timeout`, a `TRUNCATE` that met a stalled node got a final 400, "canceling statement", and then took effect.

**Cause.** The limit ended the gateway's wait, but nothing can stop such a statement once it is sent.

**Fix.** A database's limit is lifted when a statement can no longer be cancelled. It then gets 200, or the usual 503. A session's own limit still ends its wait.

**Test.** `LaggingGatewayTest.aTimeOutCancelsNothingThatGoesOn` fails without the fix. Its first form passed either way, because the simulator's client ran statements outside a step, where no time limit counts.

**Cost.** None.
