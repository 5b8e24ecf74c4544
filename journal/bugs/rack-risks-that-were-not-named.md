# Rack risks that were not named

**Found** by a model-run outside test of the core. With one coordinator or one copy, `cluster status` printed no `Racks:` line, and a rack's loss then lost data.

**Cause.** `RackRisks` looked only for things that share a rack.

**Fix.** It names both, and two copies in the only two racks, where a loss stops writes.

**Test.** `ClusterFolderTest.anOnlyCopyIsNotReplacedWhateverTheOptionsSay` checks the first two.
