# A correction waited for a lost snapshot

**Found** by the simulator, before any release had it. An `UPDATE` kept its table's lock for as long as its client waited, once a region had changed owner after the statement's reading.

**Cause.** The new owner refused for want of the [snapshot](../correcting-a-snapshot.md), but did so within a rewrite. That turned the refusal into "could not store its manifest", which the leader tries again.

**Fix.** `Corrector` passes such a refusal on, so the statement reads again.

**Test.** `LostSnapshotTest`.
