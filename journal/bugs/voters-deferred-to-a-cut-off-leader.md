# Voters deferred to a leader that could not win

**Found** by a model-run outside test that checked a record of requests under faults. The leader's host was cut from both other coordinators but not from the arbiter, and no leader was elected until the cut ended.

**Cause.** The last entry had reached only the arbiter, so only the arbiter could win. It left the election to the old leader, whose log was as good, without asking whether that leader reached a majority.

**Fix.** `Contenders` is the one test of who could lead. Standing, discouraging rivals, succeeding at once and both kinds of hand-over use it. Since a standing cannot show every hindrance, all deference also ends after 5 s without a leader.

**Test.** `PartlyCutLeaderTest.othersElectThoughOnlyTheArbiterGotItsLastEntry` and `aFavouriteThatNeverWinsIsPassedOver`.
