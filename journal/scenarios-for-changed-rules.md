# Scenarios for the rules that 0.7.0 changed

**Problem.** Four changed safety rules had tests in the simulator or of one module, and no scenario in `tallow check`. A scenario must be short and certain, and must catch a planted fault.

| Rule | Scenario | Planted fault | Caught as |
|---|---|---|---|
| S15, eras | `accepted-loss`, about 35 s | The arbiter keeps its log, and eras exchange entries | Its log was not set aside |
| | | Ids, versions and epochs skip nothing | A region never serves |
| S2, orders that name a schema | `stale-heirs`, about 25 s | A node applies the last change to any version | A new column loses all 200 values |

**What failed.** Two versions of `accepted-loss` judged only answers, and passed with the first fault planted. The arbiter's higher term deposed the leader, but the next one simply overwrote its log. Killing the leader first did not change the verdict.
Harm needs two histories with one term at one index, which real timing does not give on demand. So the scenario looks for the folder `abandoned-…` that the manual promises, and `ErasTest` remains the test of the harm.

The load's gateways are down while the lost history is made, since an acceptance may lose such rows. Every row from before and after is held to the usual promises.

**Not built.** Neither of these was tried.

- **Slewed clocks (S9, S26).** A real slew is the whole machine's: a time namespace shifts clocks, and cannot change their rate. libfaketime could imitate one, but a missing margin shows only for a write that is held up into the last fraction of a second before its deadline, or a cut that falls within milliseconds of a write. The simulator can aim at both (`CheckpointOrderTest`).
- **An archivist's late uploads (S27).** A paused process stops at a random point, and is seldom between a round's files and its commit. To hold one upload back takes a store that obeys the test, and the scenarios archive to a plain folder. `ArchiveUnderFaultsTest` and `ArchiveOnBadStoresTest` remain that rule's tests.
