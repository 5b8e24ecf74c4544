# A boot on a full disk passed for a new disk

On six hosts, a blackout left one host down, and four of six failovers waited 53 s for it. Three replicas of each log answered, which should have been enough.

Two minutes earlier, all disk nodes had started on full disks. Each writes its boot id to its folder at the start. That write had failed, and was never tried again.
After the next restart, no folder could show that it was the one that the log had been written to. Two such replicas may be two destroyed disks, so the seal rightly asked for all four.

The write is now repeated until it succeeds. `SecondFailureTest` has the case, and fails without that.
