# A stuck region kept gateways closed

**Found** by a tester. One region of 41 could not open, and its node's core was busy. A restarted gateway answered after 27 to 29 s, where 0.6.0 took 4 s and the manual had promised 10.

**Cause.** Two mistakes came with [the wait for openings](../the-order-of-a-recovery.md#blackouts). A node said that it was opening while any region was not yet open, even one that only waited for its next attempt. And that wait could last 25 s, which weakened the promise.

**Fix.** A region counts only while an attempt to open it is under way. The whole wait ends after 10 s again.

**Cost.** Not measured. In [the traced blackout](../where-a-recovery-spends-its-time.md), nodes listened after about 7.5 s and the ports opened at 16.8 s, so that wait was about as long as the limit allows. On slower cores, clients now arrive before the openings are done.

**Not chosen.** To leave out regions whose attempts have failed: after a blackout, sound regions may fail too until their disk nodes are back.

**Test.** `LostRegionTest.itKeepsNoGatewayClosedThoughItsOwnersCoresAreFull` and `GatewayStartTest.inTheEndEvenIfTheyNeverOpen`.
