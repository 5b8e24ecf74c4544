# The loss of an arbiter's rack stopped failovers

**Found by** a model-run outside test of hosts and racks. A running cluster with an arbiter was given three rack labels. Once the rack with two voters was lost, its regions took no write. A first change only named the risk.

**Cause.** Decisions take three of four voters, and an arbiter that had joined could never leave. No placement of four voters in three racks survives every rack.

**Fix.** `ArbiterSeat` takes the vote from an arbiter that could fail together with a coordinator, and gives it back when that ends.

Rule S15 let a starting voter trust any peer that knew of four voters, and such a peer can now be out of date. So each answer gives the index at which the arbiter last did or did not vote, and the later one wins.
A vote may rest on earlier answers only if one of them shows the candidate's own log. Ratis shuts down a member that was removed, so `RatisInbox` keeps it from standing instead.

**Rejected.** Withholding the entry from the arbiter makes the proof shorter, since all three coordinators then hold it. But a coordinator that died at that moment would stop all commits.

**Cost.** On three racks, a blackout waits for all three coordinators, as the table of guarantees says.

**Tests.** `ArbiterTest.votesOnlyWhileItIsApartFromTheCoordinators`. `FourVotersModelTest` searches the leaving, and catches members that do not tell of it. The model has no leaving and return in one run; `RaftFaultsTest` has.
