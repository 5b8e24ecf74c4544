# A copy under the same names

**Found** by a model's reading of [rule S17](a-copy-of-a-cluster-destroyed-the-original.md), and reproduced with a hosts file for each side.

**How it showed.** The copy's coordinator had the original's name and port, and the other nodes' names still led to the original. A write to the copy's gateway changed the original's row.

**Cause.** S17 compared addresses as they are spelled.

**Fix.** A coordinator notes in its folder the place where it listens: IP address, network namespace and the kernel's boot id. Two processes cannot share one, so a running copy has another.
A folder in a new place is taken for a copy until a leader has probed it. A node also refuses to start if its own address leads to another node of its cluster, since the copy's leader would call that one.
It looks before it opens its port: `cluster restart` returns once that answers, and looking afterwards made `OperationsTest` find a coordinator still absent.

**Rejected.** A machine id and a file's inode survive the cloning of a disk. Asking the nodes whom they find under the coordinators' names misses those that are silent at that moment.
Treating every start of a majority as a copy would fail all regions over after each restart of a lone coordinator.

**Cost.** A reboot looks like a clone. If such a coordinator leads before it has heard a leader, all regions fail over once, and a node that stays down is listed with port 0.

**What stays.** The node's check is made once. If its original is down just then, the copy's leader later calls the original's node under that name.
A folder that no build of this release has run has no note. A clone of a running machine's memory starts nothing.

**Test.** `CopyUnderTheSameNamesTest`.

**A cost that a tester found.** The lease of a sound node is revoked even if its log cannot be sealed. A lone coordinator's host and another lost power, and only the first returned:
the third then served nothing until the second was back. It is [the wait for a silent replica](../README.md#known-issues), and stays, since a copy must keep no lease of its original's.
`CopyUnderTheSameNamesTest.soDoesOneToACopyOfFoldersWithoutANote` shows the folder without a note, and is expected to fail.
