# A full link failed sound nodes over

**Found by** `tallow bench coordinator --storage-per-host 2 --fields 100 --seconds 20`, in a network namespace limited to 200 Mbit/s and a number of packets. Its steady load is about 56,000 a second.

**Cause.** Where a fifth of the packets are lost, a few of thousands of connections always stall for 5 s. The leader failed those nodes over, and their regions' orders filled the link further.
It also repeated a failing hand-over five times a second, and Ratis takes no entries during one.

**Fix.** While many hosts' answers come late, a node that no observer has missed gets 20 s. The tries of a hand-over back off, up to 10 s apart.

| Each cell is one run on a busy machine | Sound nodes failed over, before | After |
|---|---|---|
| 60,000 packets a second, without a fault, for a minute | 713 | 70 |
| 75,000, with the benchmark's faults, for five minutes | 673 | 4 |

The 70 is from a first version, which also counted answers that never came. That delayed a failover in a small cluster with a few cuts, as `DeposedOwnerTest` showed.

**Cost.** While a third of the hosts answer a quarter of a second late, a node with a stuck main thread is failed over after 20 s, not 5.

**Test.** `HealthTest.whileManyHostsAnswerLateOneThatOnlyTheLeaderMissesGetsLonger`. The back-off has none.

**Left.** At 75,000 the leader still changed 13 times in five minutes, against 17, mostly by elections. The link never emptied, and 6,000 schema changes piled up.
We suspect that they keep it full, since each region with a pending change asks the leader ten times a second.
