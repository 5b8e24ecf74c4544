# Lost large packets delay a 503

**Found by** an outside test that recorded replies under faults. It is open.

**How it shows.** One host loses its packets of over 1,400 bytes. Queries of its regions get their 503 after 4.6 to 5.7 s on idle cores, and up to 8 s under load. The promise is 4 s. 0.6.0 does the same, and no answer is wrong.

**Cause, by reading.** Past its patience, a query goes on while its owner is reachable (`ReadDelivery.Call.isStalled`). Small pings still pass, so the call counts as being worked on until the connection is found to be jammed.

**Why it stays.** An earlier verdict must tell a lost answer from one that is queued on a narrow link, where it would fail sound queries. No fix was attempted.

**Test.** `LargePacketLossTest.aQueryWhoseAnswerIsLostGetsAReplyWithinFourSeconds` is expected to fail. It takes 7.2 s.
