# A slow last check never passed under an old leader

**Found by** a model-run outside test of the connectors.

**How it showed.** During an upgrade, a large `DELETE` with a slow subquery was rolled back until it timed out.

**Cause.** A leader of 0.5.0 does not wait for the last check.

**Fix.** The second try needs no reading if its table has had no write. With writes it still times out, until the leader is upgraded.

**Test.** `SecondReadingTest.theLastCheckOfAQuietTableNeedsNoReading`.
