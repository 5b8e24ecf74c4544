# A salvage held the name of every object

**Found by** a review of memory that nothing charges.

**Cause.** After an accepted loss, the leader asked all disk nodes at once for all their objects' names, and kept them to the end. That grows with the stored data, and not with the catalog that sizes a coordinator's heap.

**Fix.** It first asks only which folders there are, and then lists 64 at a time. Once a region's manifest is found, the other names are dropped. Regions with the same columns share one list of them.
A disk node that fails in between counts as silent, so the rule on silent disks (S15) covers it. A disk node of 0.6.0 ignores the new hint, and still sends all its names once.

Charging the names to a budget was the alternative. It could only have refused the salvage, and a cluster that needs one serves nothing.

**Test.** `SalvageMemoryTest`, with a million names.
