# Alerts without a lock

Nothing ran by itself, so nothing raised an alarm when a turbine overheated. The hard part is not the timer. It is that no fault may resolve or hide an alarm, also while the coordinators are away.

## Who runs an alert

| Option | Outcome |
|---|---|
| The leader appoints a gateway | Not built. An evaluator that dies with the coordinators would have no successor. |
| Two gateways by hash, from the list on record | Not enough. A host that is lost for good stays on record, and one restart then stops the alert. |
| Every gateway | Not built. The cost grows with the gateways. |
| A line of four by hash. The third and fourth ask those before them each second, and run the alert unless two say that they are fit. | Chosen. Doubt only adds an evaluator. The line follows a ring, so that a gateway asks a few neighbours and not all others. |

The list of gateways travels with the catalog, and only while there are alerts. So all gateways at one index agree on each line, and a cluster without alerts sends nothing new.

Alerts are entries of their own, as tokens are. Inside the database's record they would have reached backups for free, but the thousandth `CREATE ALERT` would have logged the other 999 again.

## What may resolve an alarm

Prometheus sends an alarm with an end a few minutes ahead, so a blackout resolves it. Ours ends a day ahead. The price is that every resolution must arrive, which is why the history says `resolved` only afterwards.

Thinking through the faults gave these rules. `AlertsTest` has a case for each.

| Fault | What it would do | Rule |
|---|---|---|
| An outage longer than the query's window | The first run succeeds, with no rows | After a failed or late run, a row must be missing for 30 s |
| A gateway's clock is ahead | Its window is empty | Runs use the cluster's time |
| Both evaluators restart | `FOR` begins again | Pending alarms are in the history too |
| Alertmanager is away while an alarm comes and goes | Nobody hears of it | It is raised before it is resolved |
| A cut-off gateway repeats an alarm that the other has resolved, and then dies | The alarm stays for a day | A new evaluator resolves the last hour's resolved alarms once more |
| A gateway misses `OR REPLACE`, and finds the new definition's alarms in the history | It resolves them every minute | It confirms its catalog first |

The first version had neither of the last two rules. It also gave alerts their own line at the door, and with it a second share of `max_concurrent_queries`; the lines now take turns within one quota.

One gap is left. Alertmanager lets the latest arrival win, so a resolution that is delayed can end the other gateway's newer alarm until its next repeat. Labelling alarms with their gateway would close the gap, but each alarm would then be shown twice.

A tester found three more faults in the first version. Full disks refused writes and still answered queries, so every window ran empty; a run that would end an alarm now proves first that it can write. The key that is inferred without `KEY` left out tags that are not text, and so merged turbines. The third was the missed definition above.
A site that has handed over has the same empty windows, so its catalog lists no evaluators.

Seven planted faults were each caught by `AlertsTest`. An eighth, a gateway that trusts its own clock, survived: the test took a resolution that was dated in the future for a firing alarm, and was corrected. Of 20 random seeds, 10 catch an evaluator that ignores the history, and only one catches a failed run that resolves.

## Cost and delay

`tallow bench fleet --scale 0.1 --stored 300 --alerts 1000` ran on nine quiet cores, with 15 nodes and three gateways. A script paused and resumed all alerts, and took the nodes' processor time over 15 s each time:

| Alerts | On | Off | On | Off | On | Off | On |
|---|---|---|---|---|---|---|---|
| Busy cores | 1.92 | 1.24 | 1.67 | 1.00 | 1.45 | 0.90 | 1.39 |

The code was still warming up, so each pause is compared with the mean of its neighbours: 0.56, 0.56 and 0.52 cores for 400 runs a second. Two fifths of that are on the gateways, and half on the storage nodes.
Running each alert on one gateway would halve it, but a host's death would then delay alarms by the 2.5 s that a standby waits.

In one run of `tallow check alarms` on those cores, with a period of 1 s, the slowest of 388 alarms took 1.00 s from its row's acknowledgement while a host was killed, paused or cut off. With both evaluators and all coordinators dead it took 3.74 s.
