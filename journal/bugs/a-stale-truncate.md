# A woken gateway sent a TRUNCATE whose client had long left

**Found by** a model-run outside test of [the fix for woken gateways](a-gateway-that-wakes.md).

**How it showed.** The leader stalled, and so did a gateway that held a `TRUNCATE` for it. The client gave up, truncated through another gateway and loaded new rows. The first gateway woke and truncated them.

**Cause.** A request to the coordinators is retried by a timer. On waking, that overdue timer ran before the one that ends the request.

**Fix.** Each try first checks the request's time limit.

**Test.** `CoordinatorClientTest.aNodeThatWakesAfterARequestsLimitDoesNotSendItAgain` failed before the fix.

**Limit.** A try that has left the gateway can still be held up, as any unacknowledged schema change may be completed later. A repeat under the same `Idempotency-Key` makes that harmless for 15 minutes.
