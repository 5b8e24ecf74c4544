# An accepted loss went on beside a cut

**Found by** an outside test of the operator's tools. Two hosts ran on behind a cut, and acknowledged 40 writes after the acceptance. All were lost.

**Cause.** After 30 s the leader went on without any number of disk nodes.

**Fix.** It goes on only without nodes that are too few to acknowledge a write, or that the operator [names as gone](../eras.md#silent-disk-nodes).

**Test.** `SalvageTest.noLossIsAcceptedWhileAQuorumOfDisksIsSilent`.
