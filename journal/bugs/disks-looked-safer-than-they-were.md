# Disk nodes looked safer than they were

**Found** by a model-run outside test of logs and disks, and a review. With `--log-quorum 3/3`, a disk node that had missed a flush was `up`, and the loss of the other two lost rows.
On any cluster, a miss was overlooked while a peer was down. And `cluster replace` checked regions but not logs.

**Cause.** Misses counted only where logs have four replicas, though the promise comes with three syncs.

**Fix.** `CatchingUp.survivesTwoHosts` goes by the syncs, and the leader tells writers to report misses. The status overlooks no miss.
A disk node can instead finish its check without one silent peer, if the others say that they have forgotten nothing. The leader also reports which logs depend on each disk node, and `replace` refuses such a node.

**Cost.** With `3/3` and one of three hosts down, the other two disk nodes show as `catching_up`, since their logs have two copies.

**Tests.** `ThreeCopiesTest`, `ClusterFolderTest.aDiskIsNotReplacedWhileItMayHoldTheOnlyCopyOfALog`.
