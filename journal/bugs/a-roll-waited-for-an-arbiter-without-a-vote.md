# A roll waited for an arbiter without a vote

**Found** on real processes, while testing [the arbiter's removal](../taking-the-arbiters-vote-away.md) beside 0.5.0. `cluster roll` waited for an arbiter that had started on a coordinator's host or rack.

**Cause.** Such an arbiter gets no vote, and the leader called an arbiter `up` only if it voted.

**Fix.** The leader calls it `up`, and `cluster roll` does not wait for an arbiter on whose vote the leader does not count.

**Open.** A roll back is made by the command of 0.5.0, which still waits once a coordinator of that release leads. A model-run outside test found that. Giving the arbiter a vote would end the wait, but would let one rack's loss stop failovers for good.

**Tests.** `ArbiterTest.getsNoVoteUntilItIsApartFromTheCoordinators` checks that it is ready. The roll forward needs a real leader of 0.5.0, and was run by hand. A script for the roll back to 0.5.0 went with 0.6.0, which goes back only to 0.5.1. In one run of such a cluster, the rolls from 0.5.1 to 0.6.0 and back both ended.
