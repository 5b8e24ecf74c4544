# A key that a refused INSERT kept

**Found by** a model-run outside test of the core.

**How it showed.** A keyed `INSERT` got a 503 that said it was safe to repeat. After a 40 s stall of the coordinators, every repeat got 409.

**Cause.** The try had taken its key. The gateway gave up reporting that it had stored nothing after 30 s.

**Fix.** `TryReports` keeps such reports, up to 50,000, and sends them when a leader answers again. They wait in one queue, so a long outage does not multiply the calls.

**Test.** `RepeatedInsertTest.aRefusedTryFreesItsKeyHoweverLongTheCoordinatorsAreAway` failed before the fix.

**Cost.** None in service. If the gateway dies first, the key still gives 409 until it expires.
