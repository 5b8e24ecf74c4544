# `replace` trusted a stored option

**Found** by a model-run outside test of the operator's tools. `cluster up --copies 3` on a running one-copy cluster succeeded and changed nothing. `replace` then moved the only copy aside.

**Cause.** `up` stored an option that the running coordinators lacked, and `replace` read it.

**Fix.** `up` refuses another `--copies` while any node runs. `replace` asks the leader, and refuses a disk node if one of its regions has no other that is up and lacks nothing. That also covers copies that are still being made, and three replacements in quick succession.

**Cost.** A disk node cannot be replaced without a leader.

**Test.** `ClusterFolderTest.anOnlyCopyIsNotReplacedWhateverTheOptionsSay`.
