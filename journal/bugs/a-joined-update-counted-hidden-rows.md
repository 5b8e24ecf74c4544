# A joined UPDATE counted hidden rows

**Found by** a model-run outside test of recent fixes.

**How it showed.** Beside a collector, it counted the rows that a shorter TTL hides, and `RETURNING` failed.

**Cause.** `Listing.limitedTo` took each edit to have a returned row.

**Fix.** It leaves the hidden rows out of both.

**Test.** `SecondReadingTest.hiddenRowsAreNotReturnedBesideACollector`.
