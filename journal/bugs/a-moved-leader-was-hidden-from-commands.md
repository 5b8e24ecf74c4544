# A moved leader was hidden from the commands

**Found** by a model-run outside test of the operator's tools. While a moved coordinator led, `cluster status` on another host said "No leader", and `roll` failed.

**Cause.** Nodes learn the new address from the leader's probes. Commands get none, and knew only `cluster.json`.

**Fix.** When no leader answers, a command asks the coordinators that it knows for their peers' addresses, and tries again if one is new.

**Cost.** One new request, `AskPeers`, which 0.3.0 refuses. Until the host's list is corrected, each command first waits out its time limit, 3 s for `status`.

**Test.** `ClusterFolderTest.aCoordinatorThatHasMovedIsFoundWhenItLeads`.
