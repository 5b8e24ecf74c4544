# `cluster restart` returned before a coordinator served its peers

**Found by** `OperationsTest.twoCoordinatorsWaitForTheThirdUntilForced`, which failed once on a busy machine.

**Cause.** The command waited for the node's status port. With another node down it waited no further, and a coordinator opens its Raft port only once it has read its log.
`coordinators status` then called it absent, and `force-start` would have refused.

**Fix.** For a coordinator the command also waits, for up to 10 s, until that port answers.

**Test.** `ClusterFolderTest.aRestartWaitsUntilItsCoordinatorHasReadItsLog` holds up the reading with a pipe. It fails without the fix.
