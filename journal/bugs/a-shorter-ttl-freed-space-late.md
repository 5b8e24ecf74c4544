# A shorter TTL freed space late

**Found** by a model that ran the runbook for full disks. Without an undrop window, space came back after 20 to 40 s, where the runbook says "at once".

**Cause.** A new TTL only earned its regions a look within a third of `flush-age`, which is a minute. An immediate look would not have done either: a storage node deletes by a shorter TTL only once a later probe says that no backup needs the rows.

**Fix.** When a region's TTL, undrop window or views change, `Compactor` looks at once, then after half a second, and then ever more seldom. On a busy machine, 48 MB came back in 0.4 to 1.8 s.

The flush of a late row that held up a view's sealing still left its region to the next look, 1 to 3 s later by then. In 30 simulated seeds the rows went after 3.3 to 6.3 s, and 14 seeds took over 5 s. Such a flush is now followed by a look at once: 2.3 to 4.3 s. What is left is the leader's permission to delete, and the next try of the refused flush.

**Cost.** About ten more looks for each region after such a change.

**Test.** `FullDiskRecipeTest` runs the runbook's statements beside a collector, on a table with a TTL and a materialized view.
