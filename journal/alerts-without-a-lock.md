# Alerts without a lock

Nothing ran by itself, so nothing raised an alarm when a turbine overheated. The hard part is not the timer. It is that no fault may resolve or hide an alarm, also while the coordinators are away.

[When an alarm ends](when-an-alarm-ends.md) has since replaced the line of four, the 30 s after a fault, and taking up alarms from the history.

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
| A cut-off gateway repeats an alarm that the other has resolved, and then dies | The alarm stays for a day | A new evaluator resolves the last hour's resolved alarms once more. [Orphans](#alarms-that-never-resolved) have replaced this. |
| A gateway misses `OR REPLACE`, and finds the new definition's alarms in the history | It resolves them every minute | It confirms its catalog first. [A second opinion](#outdated-resolutions) has replaced this. |

The first version had neither of the last two rules. It also gave alerts their own line at the door, and with it a second share of `max_concurrent_queries`; the lines now take turns within one quota.

A tester found three more faults in the first version. Full disks refused writes and still answered queries, so every window ran empty; a run that would end an alarm now proves first that it can write. The key that is inferred without `KEY` left out tags that are not text, and so merged turbines. The third was the missed definition above.
A site that has handed over has the same empty windows, so its catalog lists no evaluators.

Seven planted faults were each caught by `AlertsTest`. An eighth, a gateway that trusts its own clock, survived: the test took a resolution that was dated in the future for a firing alarm, and was corrected. Of 20 random seeds, 10 catch an evaluator that ignores the history, and only one catches a failed run that resolves.

## Alarms that never resolved

Two of 110 seeds ended with an alarm that had no row. We guessed that it was sent before the history had it. That was wrong for both: the history had `firing`, and lost it.
One gateway had raised the alarm. The other met the row a second later, under a new definition with a `FOR`, or after a restart. It wrote `pending` and later `cleared`, the first gateway died, and the latest row said that nothing had ever fired.

The guess was a second bug all the same, and a scripted test showed two more: a cut-off gateway that repeats an alarm and is then lost for good, and an alert that is dropped while nobody runs it. All four infer what fires at Alertmanager from something else.

| Option | Outcome |
|---|---|
| Let only `resolved` close `firing` in the history | Not built. It mends the two seeds, and none of the other three. |
| Record each alarm before it is sent | Not built. Full disks would hide alarms. |
| Give an alarm a short life until it is recorded | Not built. A blackout would resolve it. |
| Resolve all of the last day's alarms again and again | Not built. It misses unrecorded alarms, and each repeat can overtake a new alarm. |
| Read the list from Alertmanager | Chosen. An alarm of this cluster that nobody has repeated for 25 s is an *orphan*, and goes to its evaluators. It mends all four. |

Without the 25 s, one gateway resolves every half minute what a cut-off one raises again. Without the cluster's id, two sites with the same names resolve each other's alarms. A test catches each.
Every gateway reads the whole list, and rests a hundred times as long as that took, within 30 s to 5 minutes. That was not tried with hundreds of gateways.

## Regions that alone refuse writes

The write to the history proves only that the history's region has room. With one owner's memory full and its flushes held, its farms' alarms resolved when the window was empty.

| Option | Outcome |
|---|---|
| An empty write to each region of the table | Not built. It dirties the regions, and tells only of the present. Refusals that end just before the window is empty would pass. |
| Ask all gateways which writes have failed | Not built. A dead gateway cannot say, and one 503 would hold every alarm of a busy tenant. |
| The region records its refusals, and each scan's reply tells of them | Chosen. It needs no call, and the gateway remembers through a failover. |

Only refusals that last 2 s with no write between count, so that backpressure holds no alarm. The write to the history stays, for quotas and for full disks that stop a collector at another table.
A write that never reaches the region is still unknown to it. That looks like a silent collector, for which the manual has its own alert.
The first test cut an owner from the disks with room. The leader failed it over within 3 s, so that fault needs no rule.

## Outdated resolutions

Three kinds of resolution were wrong before they left: by a definition that had been replaced, for a pause that had ended, and from a slow run that the other gateway's later run had passed.

| Option | Outcome |
|---|---|
| Confirm the catalog before each resolution | Not built alone. Nothing would resolve without the coordinators, and it misses the slow run. |
| Have `OR REPLACE` change the history table's version, so that regions refuse the old gateway | Not built. The statement would wait for a table that users may drop, and it misses the slow run too. |
| Ask the other gateways of the line, and the coordinators only if one is silent or has another definition | Chosen. Only those gateways can have raised the alarm. |

The price is that resolutions wait, and the alert shows as failing, while the coordinators and a gateway of the line are away together. The asker cannot tell that from being cut off from both, while they run a new definition.
Runs were first compared by the clock. After it jumped back, each gateway objected to the other for good, which `LoneHostModelTest` caught. They are now compared by their age.
The checks used to come before the run's new alarms were raised. They now come after, so a slow history delays no alarm.

## Delayed resolutions have no fix

Take a resolution that is true when it leaves, and that the network holds while the row returns and the alarm is raised again. Its sender cannot take it back, and may be dead. So only its content could make it harmless.
Alertmanager's API has no condition or version, and orders requests by arrival. We sent these to version 0.25.0, each over an alarm that had begun 10 s before and ended a day ahead:

| The resolution's end | The alarm |
|---|---|
| Before the alarm's start | Ends |
| After its start, and in the past | Ends |
| 2 s ahead | Keeps its end a day ahead, so this is no resolution |

Whatever ends an alarm when it is on time therefore ends it when it is late. Three ways around remain, and each breaks more:

- Send no resolutions, and let alarms expire. A blackout then resolves them all.
- Raise no alarm while a resolution may be on its way. That hides it for minutes.
- Give each gateway or each episode its own labels. Gateways cannot agree on an episode without a lock, so alarms would show twice, and a silence would not cover the next episode.

What can be done is to undo it quickly. For two minutes after any gateway of the line sets out to resolve one of an alert's alarms, the newly raised ones are repeated each second. The gap fell from up to 20 s to up to 1 s. Older alarms keep the slow repeat.

Ten planted faults in these four mechanisms were each caught by `AlertsTest`. Two survived at first, since another rule covered for them, and the tests were sharpened.

## Clocks that disagree

A resolution ended at Tallow's present time. With a clock 0.2 s ahead, Alertmanager took it for a repeat and kept the later end, so no alarm ever ended. The table above had shown that rule, but the simulator's Alertmanager lacked it. With the rule and a skew, all five new cases failed.

| Option | Outcome |
|---|---|
| End resolutions a fixed time ago | Not built. Any margin is a limit on the skew, and a clock that is behind still shortens a firing alarm. |
| End them in 1970 | Not built. Notifications show the times. |
| Date everything by the `Date` of Alertmanager's replies | Chosen. A notice has only an age and a life. A reply whose date shows that the clock has jumped has its batch sent again. |

A proxy that writes a `Date` from a clock over 2 s ahead of Alertmanager's still defeats it.

## Clusters that share an Alertmanager

The cluster's id was in `generatorURL`, which is no part of an alarm's identity. One cluster's resolution ended another's alarm for 14 s. The id is now a label, so something must end the alarms of a site that is gone.

| Option | Outcome |
|---|---|
| Let them expire | Not built. Each move would leave a day of false alarms. |
| The old site ends them as it hands over | Not built. They would end before the new site runs, and a lost site ends nothing. |
| An attach inherits the label | Not built. A rehearsal would resolve the real site's alarms. |
| An attached alert records its predecessor, and ends its alarms that nobody has repeated since the attach | Chosen. A site that lives repeats within 20 s, so a copy leaves its alarms alone, even through a later outage. |

We guessed that the archive knew its cluster's id. The simulator's test of two sites showed that it did not, so each chain's base now records it.
That test passes. In the one hand-over between real servers, on an overloaded machine, the alarm never had a gap, but the old site's still fired when the run ended, 110 s after the attach.
The long rest after a slow first reading of the list would explain that, but it was not confirmed.

## Cost and delay

`tallow bench fleet --scale 0.1 --stored 300 --alerts 1000` ran on nine quiet cores, with 15 nodes and three gateways. A script paused and resumed all alerts, and took the nodes' processor time over 15 s each time:

| Alerts | On | Off | On | Off | On | Off | On |
|---|---|---|---|---|---|---|---|
| Busy cores | 1.92 | 1.24 | 1.67 | 1.00 | 1.45 | 0.90 | 1.39 |

The code was still warming up, so each pause is compared with the mean of its neighbours: 0.56, 0.56 and 0.52 cores for 400 runs a second. Two fifths of that are on the gateways, and half on the storage nodes.
Running each alert on one gateway would halve it, but a host's death would then delay alarms by the 2.5 s that a standby waits.

In one run of `tallow check alarms` on those cores, with a period of 1 s, the slowest of 388 alarms took 1.00 s from its row's acknowledgement while a host was killed, paused or cut off. With both evaluators and all coordinators dead it took 3.74 s.

With orphans, stalls and second opinions, the same runs were made on a machine that other work overloaded, with the nodes on nine cores of their own:

| Alerts | On | Off | On | Off | On | Off | On |
|---|---|---|---|---|---|---|---|
| Busy cores | 2.44 | 1.25 | 1.99 | 1.20 | 1.71 | 1.01 | 1.63 |

That is 0.97 cores while the code was cold, and then 0.65 and 0.66. The older code was not timed beside it, so the difference may be the machine's.
While a host failed, the slowest of 389 alarms took 1.50 s with a period of 1 s, and the slowest of 590 took 4.97 s with a period of 5 s. With both evaluators and all coordinators dead they took 3.90 s and 5.00 s.
