# Uneven faults stopped service

**Found** by model-run outside tests, each against the table of what a cluster survives.

| Symptom | Cause | Fix |
|---|---|---|
| One of four hosts failed 2 s before a blackout. Failovers then waited for another that stayed down. | Logs had rolled to two syncs of three, whose seal needs all three after a restart | Such a log keeps three syncs |
| Two of six hosts were lost while two other disks were on probation, and failovers waited | A disk on the writer's host was preferred to one on probation | Probation is preferred. The status names logs that still have a replica beside their writer. |
| No rack risk was counted, yet one rack's loss stopped failovers | `RackRisks` left out the arbiter | It counts all voters |

**Cost.** While one of four hosts is away, each write waits for the slowest of the other three. If a second disk then fails, writes wait for a roll, which needs a leader.

**What stays.** Three racks with an arbiter are warned, but still do not survive the loss of its rack. That would take a way to unseat the arbiter.

**Tests.** `UnevenFaultsTest`, `RackRisksTest`.
