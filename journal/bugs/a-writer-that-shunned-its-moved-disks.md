# A writer shunned its disks at their new addresses

**Found by** a model-run outside test of the fixes. Two of three disk nodes came back on other ports. A storage node stayed `unhealthy`, and they stayed `catching_up`.

**Cause.** At the old addresses nothing answered, so the writer named both as disks to avoid, for good. Too few were left to roll to.

**Fix.** The [fix for full disks](full-disks-and-one-more-failure.md) covers it: a log that has lost its quorum is offered its own replicas again. A second rule for moved replicas was written first, and proved needless.

**Test.** `MovedDiskTest.aWriterIsOfferedItsReplicasAtTheirNewAddresses` and the outside test both fail without that fix. A first test, with a simulated writer, passed either way: that writer met the two failures one at a time.

**Cost.** None.
