# The leader's host was judged late on some seeds

**Found by** running `DetectionTest`'s limit of 650 ms on other seeds: two of six failed. A follower counts the leader's silence from the end of a probe's hold of 175 ms.
The host then has 500 ms, and the verdict waited up to 50 ms for a review.

| Tried | Result |
|---|---|
| Probe followers about every 90 ms | It passed, but an idle coordinator made 43 calls a second, and `MessageCountTest` allows 40. |
| **Every 148 ms, with a verdict at the moment that the silence is long enough** | Kept. The leader probes itself once a second and not four times, which pays for it. |

**Test.** `DetectionTest.aSilentLeadersHostIsJudgedDuringTheElection` runs twelve seeds.
