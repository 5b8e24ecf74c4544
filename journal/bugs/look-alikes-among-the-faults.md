# Look-alikes among the faults

Rule S17, and the part of S12 that ties a fence's answer to a known life, had only scripted tests. Both are now in the simulator's random faults and in `tallow check look-alikes`.

| Planted fault | Simulator, of 60 seeds | `tallow check`, one run |
|---|---|---|
| A copy is never recognized | 51 fail | 13 violations |
| A copy's follower serves its catalog | 50 fail | Not tried: its copy has no gateway |
| Any answer to a fence counts | 15 lose acknowledged rows | 1,028 violations |

Without them, seeds 10,000,001 to 10,001,060 and both trials passed.

Only seeds from 10,000,001 on have these faults, so every earlier seed keeps its run. Swapping the four simulated disks among themselves would seldom show anything, since three of them hold each log.
So empty strangers take the addresses. They cannot register, or data would come to rest on a disk that then vanishes.

A copy under the same names is in neither, since both have one space of addresses. `CopyUnderTheSameNamesTest` has it.
