# A restore ignored cluster version 5

**Found** by a model-run outside test of the operator's tools. A cluster at version 4 restored a backup of version 5. With an `INTEGER` column, every leader gave up its term. Without one, the table could not open after going back to 0.4.0.

**Cause.** The restore knew of one format that needs a cluster version, and never looked at schemas.

**Fix.** `BackupFormats` checks all tables before the first is made. It asks `Tagged` about schemas, and `ManifestVersions`, which the engine shares, about manifests.

**Test.** `WholeBackupTest.anEarlierClusterVersionRefusesItBeforeItMakesATable`.
