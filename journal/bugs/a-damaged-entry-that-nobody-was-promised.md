# A damaged entry that nobody was promised

Found by a model-run outside test of the core.

**How it showed.** An entry reached one disk only, and a bit of it went bad. The failover waited for a good copy for ever.

**Cause.** The seal takes the longest log, damaged entries included.

**Fix, in part.** An entry that two unrestarted replicas lack was never acknowledged, so the seal waits for their answers and leaves it out.

If those two have restarted, the failover still waits for `force-seal`. The disks then look exactly as they do when the entry was acknowledged, one copy is damaged and
the other was rolled back. Going on would turn that loud loss into a silent one.

**Tests.** `LogSealTest.aDamagedEntryThatTwoUnrestartedReplicasLackIsLeftOut`, and `aDamagedEntryThatTwoRestartedReplicasLackIsLeftOut`, which is expected to fail.
