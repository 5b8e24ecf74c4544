# A stranger answered for a disk

**Found** as a lead of [the same mistake in the log](a-stranger-called-a-log-empty.md), and reproduced with real disk nodes in the simulator.

**How it showed.** With another disk node at a disk's address, an object counted as stored twice with one copy on the region's disks, a former disk deleted its copy on the stranger's word,
an emptied disk was `up` without having met its peer, and a void pact was upheld.

**Cause.** These requests went by address alone. That a stranger hands objects on later, as was first thought, does not help if a host is lost before.

**Fix.** Each request whose answer counts as one disk's names that disk, and any other refuses it. A pact carries its witnesses' names. A boot id would have been too strict, since these requests outlive restarts.
A copy of the same node at its address is a disk that was rolled back, which the fault model allows for one host.

**Cost.** A name in seven requests. It is a hint, so a disk node of 0.3.0 still answers for any other.

**Tests.** `TakenAddressesTest`, `PactWitnessesTest`.
