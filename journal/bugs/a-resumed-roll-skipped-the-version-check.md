# A resumed roll skipped the version check

**Found** by reading, and shown on real processes: run from a release that cannot speak the cluster's version, `roll` restarted a serving gateway from that release, and it never became ready.

**Cause.** The restart that an interrupted roll had begun was finished before any question to the leader, which may be that node.

**Fix.** The leader is asked first. Only if that fails is the node started unasked.

**Test.** `ClusterFolderTest.aResumedRollOfAReleaseThatCannotRunInTheClusterRestartsNothing`, which failed before the fix.
