# A DELETE of all rows needed room

**Found by** a model's review of recent fixes.

**How it showed.** On full disks it got a 503, where 0.5.0 succeeded.

**Cause.** Owners counted its rows by flushing and staging a deletion.

**Fix.** They count by a scan, since the table is held. An owner of 0.5.0 still needs room.

**Test.** `EmptyingTest.itNeedsNoRoomOnTheDisks`, which had expected the refusal.
