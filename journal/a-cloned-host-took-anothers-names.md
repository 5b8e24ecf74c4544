# A cloned host took another's names

**Found** by a model-run outside test of the operator's tools. A host that started on a copy of a running host's folder caused 75 failovers in 45 s. No row was lost.

**Cause.** The leader took a known name at a new address for a restart, even while the old process answered.

**Fix.** It refuses the name while its holder answers probes, and says so in its log. The second process keeps asking, and gets the name if the holder falls silent.

The first form took a new leader's lack of any answer for silence. A tester of the fix saw the clone win after 2 to 12 elections, and with one copy its stale disk then lost rows.

**Cost.** A node that has really moved, from an address that is silent, waits until the leader calls that one down.

**Tests.** `TakenAddressTest.aSecondProcessGetsANodesNameOnlyOnceThatNodeIsGone` and `aNewLeaderGivesNoNameAwayBeforeItHasAskedItsHolder`.
