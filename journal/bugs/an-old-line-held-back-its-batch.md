# One old line got its batch a 503 for ever

**Found** by two model-run outside tests: on a gateway whose clock was six hours behind, and after a lone server was restarted and its TTL raised. There an upsert was also stored, and missing from the view.

**Cause.** The gateway knew neither where a view begins nor how far its regions had sealed. The owner could only answer that it was busy, and corrections were not checked against the seal.

**Fix.** The gateway refuses rows from before a view's first time. An owner's reply says which times are closed, and the gateway then refuses those lines itself (`ClosedTimes`). A correction of sealed rows is refused (`Reach`).

**Test.** `ExpiryBoundariesTest.aSealedTimeThatNoClockCallsExpiredCostsOnlyItsOwnLine`.
