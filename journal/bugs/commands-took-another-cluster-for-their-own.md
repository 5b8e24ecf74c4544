# Commands took another cluster for their own

**Found** by a model-run outside test of the operator's tools. `cluster up` on a stopped cluster, whose ports another had taken, said that it served. Writes then went to the other.

**Cause.** The commands believed whatever answered at the ports, before their own nodes had failed to listen.

**Fix.** `up`, `restart` and `replace` start nodes only on free ports. Before any question to the leader, the coordinators' cluster id is compared with the nodes' labels. A copy of a folder has the same id,
so a folder that holds all the coordinators also refuses an answer while none of them runs from it.

**Test.** `ClusterFolderTest.anotherClusterOnTheSamePortsIsNotTakenForThisOne`.
