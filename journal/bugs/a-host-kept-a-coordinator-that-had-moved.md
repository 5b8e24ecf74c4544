# A host kept a coordinator that had moved

**Found by** a model-run outside test that followed the manual.

**Showed.** After a coordinator's move, its old host started it every 5 s for ever, and `cluster roll` always failed there.

**Cause.** `tallow host` added a coordinator by the list, but never dropped one.

**Fix.** It drops a coordinator whose address the list lacks, and says so. The folder stays.

**Test.** `HostLabelTest.aHostLetsGoOfACoordinatorThatHasMoved` failed before.

**Open.** An arbiter still cannot be taken off its host, and one without a vote cannot be removed.
