# The leader's cold start

**Problem.** [On 485 hosts](the-second-run-of-many-hosts.md), the leader took 6 s to lead after a blackout and 8 s to commit the failovers, while every host waited.

**Result.** The time is about 3.7 s of work on one cold thread, stretched by a host that lost 35% of its time. No single part is large. We built two small changes, saw no gain in time, and reverted both. **The issue stays open.**

## Where the time goes

Three real coordinators held 36,372 regions of 970 stand-in storage nodes, from `tallow bench coordinator`. They were killed after 45 s of 3,750 schema changes a minute, which left a snapshot of 14 MB and about 3 MB of log.
Each run started all processes from a copy of those folders, with the start-up cache and without TLS.

The 16 cores had a load of 90 to 170 from other work, so the elapsed times vary threefold. The table gives the processor time of the leader's loop, in six runs. The shares are from one profile, of 1,027 samples.

| Phase | The loop's seconds | Of which |
|---|---|---|
| Restoring the snapshot | 0.6 to 0.7 | Three quarters decode what is not packed, such as leases and procedures' results. Other threads unpack the tables and regions. |
| The election | None | It ends during the restore |
| Replaying the log | 0.9 to 1.1 | 61% decodes entries, 27% applies them, and 10% applies them to the spare state |
| From leading until 90% of the failovers have committed | 2.1 to 2.5 | 32% applies changes, mostly assignments, to the working state and again to the committed one. `Relief` takes 11%, and granting leases 5%. No other part has a tenth. |

The failovers commit in three entries, of up to 17,000 changes, so the round trips of Raft hardly count.

## What we tried

| Option | Outcome |
|---|---|
| Decode a follower's small entries on Ratis's thread | The loop's replay fell from 0.68 to 0.28 s. But the time until it led was 4.5 s either way, as the mean of eight runs each in turn, without stand-ins. Only 256 entries may wait for the loop, so little decoding can overlap with the restore. |
| Run `Relief` less often while thousands of regions are opening | No gain: 2.2 to 2.5 s of the loop, against 2.1 to 2.5. Stand-ins open a region at once, so real hosts might gain more. |
| Build the spare state only after the replay | Not built. It would save 26 samples, and the copy at the takeover would cost about 19. |
| Snapshots more often | Not built. The replay is a quarter of the work, and each snapshot encodes 14 MB. |

With both changes, 90% of the failovers had committed after 13.8, 18.1, 17.3, 23.7, 17.2 and 33.3 s. Without them, it took 11.9, 13.7, 14.2, 19.5, 27.5 and 33.7 s.
A machine without an idle core cannot show what a second thread gains, so the first change may yet be worth 0.4 s of the 3.7 on a quiet one.

**What stands in the way** is that a blackout gives every region a new lease, in two copies of the state and their indexes, before any of that code is compiled. A node that returns could take over its old lease's regions in one change. That needs a new stored form and a new rule beside S8.
