# Do moves come to an end?

**Problem.** A run on 480 hosts moved 10,665 regions in 12 minutes. Many moves gathered a tenant onto fewer nodes, and over half of the levelling moves then refilled a node that had just given. The two seemed to feed each other.

**Result.** They do not, and we changed nothing. Each gathering takes a tenant off one node, and may need a refill. No refill undoes it: levelling gives a tenant at its limit another node only if its share exceeds the average node by a quarter, and gathering never makes a share above the average.

`MovesEndTest` runs the real leader over hosts on paper. The largest tenants are created first, so they spread over the empty cluster. Some nodes have too much work. After a minute, a tenth of the hosts go silent for 20 s each.

| Hosts | Regions | Tenants' nodes above their limit, before and after | Moves until the last host goes silent | In each five minutes after that |
|---|---|---|---|---|
| 160 | 5,970 | 22, 8 | 935 | 633, 0 |
| 480 | 17,910 | 139, 13 | 4,534 | 1,671, 86, 10, 0 |

Failovers and returns count as moves here, and are about a fifth of the regions. Two longer runs of 160 hosts made 31 and 15 moves between their 5th and 52nd minute.

**What this does not show.** The paper hosts never lose their cores, which sent real regions away all through that run.

**Planted faults.** That case passes with either of the two rules above removed, so each rule has a case of its own. If gathering may make a share above the average, one tenant that fills 100 hosts is still moving after 36 minutes.
If levelling may give any tenant another node, 20 new hosts take one past its limit.
