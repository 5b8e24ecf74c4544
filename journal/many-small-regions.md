# Failing over many small regions

**Problem.** With 20,000 tables on three storage nodes, the failover of a node with 16,500 regions took 16 s and 39 s, where the promise is 30 s.

| Cause | Change |
|---|---|
| Heirs were named at 128 regions a second, so over half of the regions had none after two minutes | An owner's regions together take at most 128 places of the budget, and up to 1,024 get an heir in a round |
| All regions of a group share an heir, and a tenant's tables form very few groups, so one survivor got nearly all | An heir takes 512 from a host before further ones are shared out |
| Each region read its log in a call of its own, four at a time, and the disk parsed an entry's whole directory for each | Up to 256 waiting reads share a call, and each directory is parsed once for it |

Reading whole entries and sorting them on the new owner was not built: every survivor would read all of the log, and replays could no longer take memory a page at a time.
A shared call that fails is repeated region by region, so that one damaged record holds up no other region.

These are single runs of 20,000 tables that are written every 15 s.

| Build | Cores | Every table written after | Processor seconds: disks; storage; coordinators | Survivors' regions |
|---|---|---|---|---|
| 0.4.0 | 6 of their own | 12.4 s | 18.4; 17.9; 18.1 | 33,094 and 6,906 |
| With these changes | 20, shared with 70 runnable threads | 12.4 s | 2.9; 8.2; 13.7 | 23,696 and 16,304 |
| With these changes, and heirs that fetch up to 32 small regions at once | 6 of their own | 3.4 s | 1.5; 5.4; 7.9 | 23,756 and 16,244 |

The coordinators now take half of the processor time. A later build took 2.7 s, in one run on 12 cores.
