# An arbiter without a vote could not be removed

**Found by** an outside test of the operator's tools, and listed as a known issue since.

**How it showed.** An arbiter on a coordinator's host gets no vote. Once it was stopped, `tallow nodes remove` refused it, so it stayed `down` and barred `--turn-on`.

**Cause.** The removal asked for the node's role, and not whether it voted.

**Fix.** It asks whether the leader's log names the arbiter, and asks again in the step that forgets the node. Only a registered arbiter gets a vote, so a removed one gets none until it registers again.

**Test.** `ArbiterRemovalTest`.

## A first arbiter did not find coordinators that had moved

**Found by** a review of the code. An arbiter on an empty folder waits for two coordinators, and asked only at the addresses in `--coordinators`. If two had moved, it waited for ever.

**Cause.** Three places kept their own idea of where the peers are: the running member, the choice of an era, and this wait.

**Fix.** They share one `PeerAddresses`. It learns from a peer's answer, and from a caller that is refused because this member is starting or in another era.
Such a caller counts only while no member of its name answers, so that a process with an abandoned history cannot divert a sound peer's traffic.

**Test.** `ArbiterTest.aFirstArbiterFindsCoordinatorsThatHaveMoved`.
