# An old command left a node on its release

**Found** by a model-run outside test of upgrades. After `--turn-on`, the `tallow` on the `PATH` was still 0.3.0. Its `cluster restart` put a node on 0.3.0, where it stayed `down`, and the new supervisor restarted it from there.

**Cause.** The supervisor followed the record to any release. No step of the upgrade changed the link on the `PATH`.

**Fix.** While a node runs an older release, the supervisor compares what it speaks with the cluster's version, and restarts it from its own if they do not fit.
It does the same for such a node that stops within 20 s of a restart, since a lone coordinator leaves nobody to ask. `restart` and `replace` keep a node's newer release.
The docs install behind one link, which the service and the command share.

**Rejected.** Never following an older record: going back before `--turn-on` needs it.

**What stays.** The command of 0.3.0 still makes the bad start, so the node is down for some seconds. Without `tallow host` nothing corrects it. The rule of 20 s has no test.

**Test.** `UpgradedHostTest.aNodeDoesNotStayOnAReleaseThatCannotRunInTheCluster` and `theRestartOfAnOlderReleaseLeavesANodeOnItsNewer`.
