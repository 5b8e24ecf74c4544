# Two coordinators took turns at a name

**Found** by a model's reading, and reproduced on real processes.

**How it showed.** A clone of a coordinator started at another port while its original ran. The address on record changed 15 times in 45 s. No table or row was lost, since Raft deals only with the later one.

**Cause.** Coordinators were exempt from [the refusal of a name in use](a-cloned-host-took-anothers-names.md), and whichever got no probes registered again.

**Fix.** Only the one that Raft deals with is exempt.

**Rejected.** Refusing as for other nodes would keep the name for the process that Raft has dropped.

**Test.** `RebootedCoordinatorsTest.aCloneThatRaftHasNotTakenGetsNoCoordinatorsName`.
