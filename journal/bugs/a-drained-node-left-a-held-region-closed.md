# A drained node left a held region closed

**Found by** a tester of [the drain that waits for a hold](a-drain-closed-a-region-with-a-held-flush.md).

**How it showed.** The one large node restarted while its drain waited. Its region failed over to a small node, which could not open it. It stayed closed for 59 s while the large node idled.

**Cause.** Neither `Relief` nor a move took a draining node as a target.

**Fix.** While a flush is held, a draining node that is larger than the owner is a target, as a failover also takes one as a last resort. The node then shows as `draining` until it is drained again.

**Wrong guess.** I first allowed it only while the region awaited its flush. A release ends that state, so the move lost its target halfway and chose another small node.

**What stays open.** A model-run outside test saw that the drain succeeds in between, since the failover has emptied the node. An operator who then switches the node off would close the region. No fix was tried, for lack of time.

**Tests.** `LessMemoryTest.itReturnsToTheLargeNodeIfThatRestartsAmidItsDrain` failed before the fix. `thatDrainDoesNotSucceedMeanwhile` is expected to fail.
