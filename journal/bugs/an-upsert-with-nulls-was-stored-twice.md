# An upsert with NULLs was stored twice

**Found by** a model-run outside check of clients' histories.

**How it showed.** A large upsert undid a collector's later correction, if its table gained a column meanwhile.

**Cause.** `Clearing` passed a stale version on after it had stored some pieces, so the whole statement started again.

**Fix.** The remaining pieces go on under the new version if a write could. Otherwise the client gets a 503.

**Test.** `ClearingTest.noPieceIsStoredTwiceWhenTheTableChanges`.
