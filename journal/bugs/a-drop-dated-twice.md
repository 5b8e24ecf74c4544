# A drop was dated twice

**Found by** `UndropTest.theWindowEndsAfterAnHourButNotByOneWrongClock`, when a trial of gateways' greetings shifted the simulator's schedule. Without those it failed for 15 of 24 seeds.

**How it showed.** All clocks went forward by 58 minutes just after a `DROP TABLE`, and the table was kept that much longer. Nothing was lost.

**Cause.** `DroppedTableKeeper` dated every drop since its last sweep again if the date looked old, also one that had the hosts' time already.

**Fix.** It does so only if the time was unknown at the last sweep.

**Test.** The same, unchanged.
