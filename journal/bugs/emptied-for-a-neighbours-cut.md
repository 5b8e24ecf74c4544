# Emptied for a neighbour's cut

**Found by** running `tallow check stalled-node`, which ended with an exception in about one run of two, on 0.3.0 too. Every region had gone to the node that had stalled.

**Cause.** The scenario cuts one gateway and one storage node from the coordinators. The leader blamed hosts for cuts, and called every node of a blamed host cut off.
So it emptied the storage node beside the gateway, in passing runs too. When the stalled node woke and reported its own cut, the leader's host had two and could be blamed next.
Its storage node was then emptied as well, onto the only one that really was cut.

**Fix.** Only the nodes at the ends of a cut are `cut_off`. The others of their host are `suspect`: they get nothing new, and keep what they have.

**Cost.** A node of a host that is wholly cut off is emptied only once a call of its own, or one to it, has needed a detour for 3 s.

**Not built.** Blaming single nodes first, and a host when two of its nodes are blamed. Here the gateway and a coordinator share a host and are both in cuts, so it would still have emptied their neighbour.

**Wrong guess.** That the busy machine made sound nodes look slow. The logs name cuts, and the simulator shows it on ten seeds of ten.

**Tests.** `DoubtfulHostTest.aStorageNodeIsNotEmptiedForItsNeighboursCuts` and `HealthTest.aNodeThatIsInNoneOfItsHostsCutsIsOnlySuspect`.
