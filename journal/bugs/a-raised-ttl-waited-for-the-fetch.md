# A write into a raised TTL waited for the fetch

**Found by** the developers, with [serving from the archive](../serving-from-the-archive.md). After an attached table's TTL was shortened and raised again, a write into the span that had expired got a 503 until its region was fetched.

**Cause.** Those times open only once the expired rows are gone, since they would show again. Only a compaction removed them, and none reads a remote object (S29).

**Fix.** While a region has remote objects, a rewrite that reads nothing does it: it drops the objects that have expired whole, and puts one mask over the oldest rows of the others. A purge is done once no unmasked row is left from before the limit.
Masks are an old part of the manifest, so no format changes. The usual compaction frees their room after the fetch. Unlike a `DELETE`'s mask, this one outdates no bucket of a view.

Fetching that region first would have been simpler, but the write would still wait for all of the region's objects, and fail while the archive is away.

**Test.** `AttachTest.aWriteIntoARaisedTtlNeedsNoFetchAndBringsNoRowBack` and `aViewKeepsCountingTheRowsOfAnEarlierTtl`.
