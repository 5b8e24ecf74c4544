# A silent bucket stopped flushes and recent queries

**Found by** an outside test, during an attach.

**Cause.** A read of a remote object had no time limit of its own, and held a region's turn or a scan's credit for up to twelve minutes.

**Fix.** `RemoteReads` fails a node's reads of a folder with a 503 once none has moved for 3 s, and later ones at once until the folder answers. A limit for each read would fail those that only queue on a slow link. A share that is not mounted gives a 503 too, and no longer a 500.

**Test.** `AttachTest.whileTheArchiveIsAwayOldRowsGetA503AndFlushesGoOn`.
