# A copy under the same names

**Found** by a model's reading of [rule S17](a-copy-of-a-cluster-destroyed-the-original.md), and reproduced with a hosts file for each side.

**How it showed.** The copy's coordinator had the original's name and port, and the other nodes' names still led to the original. A write to the copy's gateway changed the original's row.

**Cause.** S17 compared addresses as they are spelled.

**Fix.** A coordinator notes in its folder the place where it listens: IP address, network namespace and the kernel's boot id. Two processes cannot share one, so a running copy has another.
A folder in a new place is taken for a copy until a leader has probed it. A node also refuses to start if its own address leads to another node of its cluster, since the copy's leader would call that one.
It looks before it opens its port: `cluster restart` returns once that answers, and looking afterwards made `OperationsTest` find a coordinator still absent.

**Rejected.** A machine id and a file's inode survive the cloning of a disk. Asking the nodes whom they find under the coordinators' names misses those that are silent at that moment.
Treating every start of a majority as a copy would fail all regions over after each restart of a lone coordinator.

**Two more cases.** The node looked only once. If its original was down just then, the copy's leader took its address, and later called the original there.
Now a leader gives a forgotten node an address only when that very process has answered there, and the node keeps looking until somebody does. Looking alone would have left the original to the leader's next probe.
A probe could not be the question, since it tells its receiver of a leader. A node cannot wait for its own answer instead, since behind some networks it never reaches its own address.

A folder that only 0.3.0 had run had no note, and passed for one that had stayed. It now counts as one from another place.

**Cost.** A reboot looks like a clone, and so does the first start after an upgrade. If such a coordinator leads before it has heard a leader, [the nodes that do not call it](a-reboot-revoked-sound-leases.md) lose their leases and are listed with port 0.
One new request, which goes only to nodes of this release.

**What stays.** A clone of a running machine's memory starts nothing. Nodes of 0.3.0 in a copy are admitted without the question.

**Test.** `CopyUnderTheSameNamesTest`.
