# One machine counted as two hosts

Found by a model-run outside test of the operator's tools.

**How it showed.** A dead host was replaced by one with another name at the same address. The dead disk node showed as `up` and could not be
removed, one process held two of three copies, and its loss lost acknowledged rows. A changed `--host` did the same. When a storage node
got a dead disk node's port, it failed over 79 times in 20 s.

**Cause.** Requests go by address. The leader took any new boot id at an address for a restart of the node that it knew there, and
a probe for a disk node names no lease, which a storage node takes for a revocation. `tallow host` gave its label to new nodes only.

**Fix.** An address belongs to one node. When a node joins at another's address, the same Raft entry gives that other port 0 and revokes
its lease, so probes, objects, fences and handovers all stop reaching the wrong process. That needs no new record. A new process counts as a restart
only if its reply carries that node's identity; otherwise the leader pauses its probes, which makes the process register by itself. `tallow host` relabels all its
nodes, and first stops any that still run under the old label. Placement looks up a replica's present host, as it did its rack.

A name in the probe alone was the first idea. It would have left writes of objects counting one process twice.
A name in the reply was not enough either: in two of five runs the leader joined a restarted node's new boot id to its old label, after the node had registered the new one.

**Tests.** `TakenAddressTest`, `HostLabelTest`.

**Cost.** A node's identity in each probe's reply, as a hint. A restarted node of 0.3.0 counts as down until it has registered.
