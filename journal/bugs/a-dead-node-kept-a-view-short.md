# A dead storage node kept a view from regaining its periods

**Found** by a model-run outside test of recent fixes. After a longer TTL, a view stayed at 30 of 100 buckets, in a cluster that had never run 0.5.0.

**Cause.** [An earlier fix](a-silent-node-counted-as-upgraded.md) counted each storage node that the present leader had not heard as one of 0.5.0.

**Fix.** The leader records how each storage node last answered (`Build.isUpgraded`), and a later leader goes by that record. A dead node holds the periods up only if no leader of 0.5.1 knew it as upgraded.

**Cost.** One hint in the coordinators' state.

**Test.** `ExpiryBoundariesTest.periodsWaitForADeadStorageNodeOnlyIfItRanAnEarlierRelease`.
