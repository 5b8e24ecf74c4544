# A roll dropped the service's environment

**Found** by a model-run outside test of the operator's tools. After `cluster roll`, nodes lacked the `TALLOW_JAVA_OPTIONS` and S3 keys that systemd gave `tallow host`.

**Cause.** `roll`, `restart` and `replace` started the node themselves, from the operator's shell. They also raced the supervisor, which sometimes won with its own release.

**Fix.** Under a supervisor they stop the node and record its next release while they hold the folder's lock, and the supervisor starts it. If the node then exits, they put its earlier release back.
Copying the supervisor's environment would have left out its user, limits and control group.

**Cost.** Each restart waits up to 0.5 s for the supervisor, or 5 s if it has just restarted that node.

**Test.** `UpgradedHostTest.restartedNodesKeepTheEnvironmentOfTheService`.
