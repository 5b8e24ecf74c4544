# On full disks, a silent node was never failed over

**Found** by an outside test. Its regions answered no query, and the `DROP` that would have freed the disks waited for them.

**Cause.** The watchdog spares a lease that no other node could succeed. It judged that by its own rule, which wanted a node that can write, while placement also takes one that can only open regions.

**Fix.** The watchdog, placement and the failover all ask `Fitness.canTakeRegions`. `system.nodes` says why a dead node keeps its regions.

**Test.** `StandingConditionsTest`.
