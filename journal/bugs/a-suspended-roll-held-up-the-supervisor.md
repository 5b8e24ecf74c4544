# A suspended roll held up the supervisor

**Found** by a model-run outside test of upgrades. A `roll` was suspended while a gateway stopped, and `tallow host` then restarted no node.

**Cause.** The command held `cluster.lock` for the seconds of the stop, so that the supervisor would not start the node from its old release.

**Fix.** It records the release first, and stops the node without the lock.

**What stays.** A command that is suspended while it writes the record, moves a folder aside or waits for a node's ports still holds the lock.

**Test.** `UpgradedHostTest.aSuspendedRollDoesNotHoldUpTheSupervisor`, which fails without the fix.
Its first version skipped itself if the signal came late, and one run on the old code did not fail. An unfinished request now holds the gateway, and a late signal fails the test.
