# Restored regions waited 15 s for a stalled disk node

**Found** by an outside test, in which a restored table failed over after 16 s and its original after 1 s.

**Cause.** A restored manifest names a primer that was not copied. A read failed only when every replica had denied it, and the stalled one took its whole time-out.

**Fix.** Once a replica has denied a read, the others are awaited only while they answer pings. The error is the same temporary one, and proves no more than before (S14). This also covers manifests that are restored already.

**Test.** `HedgedReadsTest.anObjectThatTheOthersLackIsNotAwaitedFromAStalledDisk`.
