# A cloned host took another's names

**Found** by a model-run outside test of the operator's tools. A host that started on a copy of a running host's folder caused 75 failovers in 45 s. No row was lost.

**Cause.** The leader took a known name at a new address for a restart, even while the old process answered.

**Fix.** It refuses the name while its holder answers probes, and says so in its log. The second process keeps asking, and gets the name if the holder falls silent.

The first form took a new leader's lack of any answer for silence. A tester of the fix saw the clone win after 2 to 12 elections, and with one copy its stale disk then lost rows.

A model-run outside test then stalled the holder for 3 s. The waiting clone got the name, and with one copy 400 of 500 rows were gone, without an error.
With one copy, a disk node that asks while the holder answers is now refused for good, and stops asking, so that no new leader can forget it.
That was first done only after 2 s, and a tester of the fix stalled the holder within them.
A copy that starts while the holder is silent cannot be told from a node that has moved. That is a lost disk, which one copy does not survive.

**Cost.** A node that has really moved, from an address that is silent, waits until the leader calls that one down.

**Tests.** `TakenAddressTest.aSecondProcessGetsANodesNameOnlyOnceThatNodeIsGone` and `aNewLeaderGivesNoNameAwayBeforeItHasAskedItsHolder`, and `theOnlyCopyKeepsItsNameThroughAStallAndAnElection`, which failed before its fix.
