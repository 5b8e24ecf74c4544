# The old site answered from stale rows, and dropped tokens alone

**Found by** outside tests. After a hand-over, the old site gave a last value of 60 where the new one had 95, and its `/health` was 200. A token that was dropped there worked again at the new site.

**Cause.** A hand-over stopped only writes and tenants' procedures.

**Fix.** Once it is complete, storage nodes refuse scans, so a gateway that is cut off cannot answer either, and the leader has gateways stand aside. Dropping a token is refused like making one.

**Test.** `HandOverTest.itRefusesEverythingAtOnceThroughRestartsUntilItIsCancelled` and `aTokenIsNotDroppedAtOnlyTheOldSite`; `S3ArchiveTest` for `/health`.
