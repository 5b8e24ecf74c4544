# A drained disk held the only copy

**Found** by a model-run outside test. A disk node was listed as `drained` and switched off, and its table could not be read.

**Cause.** The state went by the regions placed on the node. A placement changes before any object is copied.

**Fix.** A disk node is `drained` only once it has handed over every folder, and no needed segment names it.

**Test.** `LastCopyTest.aDiskIsDrainedOnlyOnceItCanBeSwitchedOff`.
