# A digest that an earlier release had lost

**Found** while fixing [its cause](a-second-split-wanted-a-lost-digest.md), which repaired no stored data.

**How it showed.** A region that 0.3.0 had split twice listed digest objects that no disk had. After an upgrade, its last values still got 503, and its database could not be backed up.

**Cause.** Nothing in a manifest tells such a digest from a whole one, and a flush carries the list on.

**Fix.** A region that opens reads one byte of each object of its digest, in the background. An object is lost if that fails before and after a read of the manifest has succeeded.
Scans and rewrites then do without the digest, which only repeats rows. A split or a backup waits for the check, and first writes a manifest without it.

**Not chosen.** Opening could wait for the check, but an heir would then depend on the disks. Any failed read could count as a loss, but an outage would then have all digests made again.

**Cost.** One small read for each object of a digest whenever a region opens. A query that overtakes the check can get one 503.

**Test.** The three cases of `SplitTwiceTest` that start with an earlier release.
