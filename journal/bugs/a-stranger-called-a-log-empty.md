# A stranger called a log empty

**Found** by a model-run outside test of the operator's tools. After a power cut, disk nodes came back at one another's addresses. Every node was `up`, and up to 607 of 1,000 acknowledged rows were gone.

**Cause.** A new leader fenced logs at the addresses on record, before the disk nodes had registered. Three other nodes answered "empty" with new boot ids, which S12 took for three restarted replicas.

**Fix.** `LogSealer` counts an answer only if its boot id is the segment's, or the one that the leader knows under that replica's name. It copies a tail only to a replica that has answered so.
A name in the reply would have needed a new format, and would not have covered disk nodes of 0.3.0.

**Cost.** A fence that reaches a restarted disk node before the leader has heard from it is tried again.

**Not done.** Objects and witnesses [came later](a-stranger-answered-for-a-disk.md). So did [the random faults](look-alikes-among-the-faults.md).

**Test.** `LogSealTest.otherNodesAtTheReplicasAddressesDoNotAnswerForThem`.
