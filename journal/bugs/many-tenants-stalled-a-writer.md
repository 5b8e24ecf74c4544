# Many tenants stalled a writer

**Found by** a tester of load. One tenant had 16 writers. Then 800 others each repeated a small query, and its writes got 503s. **This is fixed only in part.**

**Cause.** [Two changes for a modest tenant](a-modest-tenant-waited-for-fifty-others.md) made it common. We read it as follows, but measured only the variants below.
The door kept `FairQueue` full of the tenants that had used least, so a tenant that was a millisecond ahead waited until all 800 had used as much. Each newcomer's head start added to that wait.

**Variants.** A round took 12 s, and the gateway had one core. Four builds ran at a time, on two cores each.

| Build | Rounds with refused writes | Longest write | Longest query |
|---|---|---|---|
| With both changes | 10 of 12 | 3.6 s | 9.6 s |
| Debt capped at 1 s and head start at 0.5 s, each divided by the tenants | 5 of 6 | 3.6 s | 4.9 s |
| Without the head start | 5 of 12 | 3.6 s | 9.3 s |
| Without both, as kept | 0 of 24 | 2.8 s | 2.7 s |
| Also without the two changes [for bursts](a-starved-gateway-refused-bursts.md) | 0 of 18 | 1.4 s | 2.2 s |

We guessed that the uncapped debt was the whole cause, but the cap did not help the writes. The changes for bursts stay, since these rounds cannot tell the last two rows apart.

**Fix.** Both changes are reverted. The tester's own script, on four cores, then had no refused write in three rounds. With both changes it had some in all three.

**Left.** On a busier machine, a build from before all four changes refused writes in 2 rounds of 12. 0.6.0 refused none, but its writes waited for 4 to 10 s.
With the same 800 clients in 50 tenants, no write was refused, but 3.2% of the queries were (2.3% with both changes; one round each). 0.6.0 refused none in the tester's one run. We did not find that cause, and it has no test.

**Test.** `FairQueueTest.oneSlowTurnAmongHundredsOfTenantsDoesNotStallAWriterForSeconds` is expected to fail. No test guards the revert itself.
