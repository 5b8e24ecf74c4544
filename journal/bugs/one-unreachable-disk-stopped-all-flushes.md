# One unreachable disk stopped all flushes

**Found** by a model-run outside test of logs and disks. Large packets did not reach one of five hosts. Flushes and then writes stopped, while every node was healthy.

**Cause.** An object needs three disks, and stand-ins were named only from probes, which are small.

**Fix.** An owner names the disks that keep an object from its quorum, 5 s after another has confirmed it. The leader gives their regions stand-ins, which stay until the disk has fetched what it missed.

**Test.** `UnevenFaultsTest.flushesGoOnBesideADiskThatAnswersProbesButReceivesNoObjects`.
