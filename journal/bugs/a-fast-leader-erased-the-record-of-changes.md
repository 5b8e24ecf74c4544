# A fast leader erased the record of changes

**Found** by a model-run outside test of hosts' faults. One change under a leader whose clock was 40 days ahead emptied `system.changes`.

**Cause.** An entry was dated by the leader's clock, and adding it deletes those that are 30 days older.

**Fix.** The hosts' agreed time dates the entry if the leader is more than a minute ahead of it. A leader that does not know that time yet still goes by its own.

**Test.** `ExpiryBoundariesTest.aFastLeaderKeepsTheRecordOfChanges`.
