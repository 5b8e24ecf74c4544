# A restore barred the way back to 0.2.0

**Found** by a model-run outside test of the operator's tools. An upgraded cluster, still at version 2, restored a backup with stored minutes. After going back to 0.2.0 the table could not open.

**Cause.** A restore copies objects as they are, and nothing compared their format with the cluster's version.

**Fix.** At version 2 it reads each manifest's version first, and refuses a 3. A version in the header would not cover the backups of 0.3.0, and would refuse others needlessly.

**Test.** `BackupsTest.aClusterThatCanStillGoBackRestoresNoNewerManifest`.
