# Retries fed themselves on the leader's link

**Found** on 960 hosts, and brought onto one machine by a model-run outside test of narrow links. At 10 Mbit/s, one failover filled the leader's link for good. At 3 Mbit/s with a long queue, the leader changed up to 97 times in two minutes.

**Cause.** All orders left at once. After 2 s they were sent again behind their own copies, and each change of relay copied them once more. The followers gave the leader 0.4 s, and its successor began anew.

**Fix.** Orders wait in `OrderQueues`, and leave in volleys that follow their receipts. Their time-outs double. A call is copied onto at most two further paths. An entry that is still on its way is not proposed again for 10 s, and an append's time-out grows with its size.
`Patience` grows with each leader that lives to see itself deposed. On the same rigs, the link was calm after the failover, and the leader changed four times, all in the first minute.

**Test.** `NarrowLinkTest`, in which the link's backlog was 12 s before, and `SwampedLeaderTest`.
