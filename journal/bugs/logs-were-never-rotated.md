# A running node's log was never rotated

**Found by** a model-run outside test of growth. At the reference load the leader logs about 20 MB a day, on the disk that holds the Raft log.

**Cause.** A log was moved aside only when its node started.

**Fix.** `tallow host` checks the logs twice a second, and `NodeLog` copies one that is past 16 MB and empties it. The node keeps its file open, so a rename would not do.
Rotating in the node's logger would miss the JVM's own output, and the nodes of an earlier release. The price is that a line written between the copy's end and the truncation is lost.

**Tests.** `SecureHostTest.aRunningNodesLogIsRotated` and `NodeLogTest`.
