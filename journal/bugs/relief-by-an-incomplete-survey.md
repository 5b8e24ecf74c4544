# Relief by an incomplete survey

**Symptom.** Once the balancer relieved saturated survivors during a recovery, seed 3 of `RecoveryTest.hostsThatRestartInTurnEachGetTheirRegionsBack` failed. Two regions left a node that had not failed, and never came back.

**Cause.** The balancer counts a node as saturated if its loop is 80% busy, or if it has twice the average rate of work. Rates take two readings from the same owner.
In that seed the leader had just changed, and three of the seven nodes had restarted, so their rates still counted as zero. We ran the failing commit's balancer again and printed the round:

| Nodes | Reported load | Rate, kB/s | Load by rate |
|---|---|---|---|
| `storage-7` | 0% | 729 | **84%** |
| Three other survivors | 0% | 476 to 634 | 54% to 73% |
| Three restarted nodes | 0% | 0 | 0% |

The average was four sevenths of the true one, so an idle node seemed saturated. The regions that it gave away were its own, and had no home to go back to.

**Fix.** During a recovery, only the load that a node reports counts (`b637b27c`). That is just when rates are missing.

**What it costs.** A survivor whose workers are full, but whose loop is not, waits 15 s for relief, as it did in 0.4.0. On a host that is short of cores the loop waits for one too, so its load shows.

**What the review also found.** Reported load was averaged over 60 reviews of health. That is 3 s in a small cluster, but 21 s on 1,000 hosts, where a saturated survivor would not have counted as such for half a minute. It is now averaged over 3 s.

The same mistake was open to ordinary rounds. Above 50,000 regions, nodes are surveyed in turns, so a new leader has rates for only some of them at first. The average now leaves out nodes that have none yet.
