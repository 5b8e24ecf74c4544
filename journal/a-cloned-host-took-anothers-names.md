# A cloned host took another's names

**Found** by a model-run outside test of the operator's tools. A host that started on a copy of a running host's folder caused 75 failovers in 45 s. No row was lost.

**Cause.** The leader took a known name at a new address for a restart, even while the old process answered.

**Fix.** It refuses the name while its holder answers probes, and says so in its log. The second process keeps asking, and gets the name if the holder falls silent.

**Test.** `TakenAddressTest.aSecondProcessGetsANodesNameOnlyOnceThatNodeIsGone`.
