# One process could not finish an upgrade

**Found** by a model-run outside test of the operator's tools. On a `--role all` database of 0.2.0, `cluster version --turn-on` found no cluster, so whatever needs a later version stayed refused.

**Cause.** The command needs `cluster.json` and a coordinator's port, and that process has neither.

**Fix.** The command leaves its request in the process's folder, and reads the reply there. Turning the version on at the start would have taken away the way back.
Nodes started one by one had no such command either, and now have `tallow coordinators version`.

**Tests.** `ArchiveTest.oneProcessTakesTheLastStepOfAnUpgrade`, and `StoredVersionTest` for the other two forms.
The first tests used new clusters, which have nothing to turn on, and passed with a `--turn-on` that did nothing. These start a version behind. The first script passes on a database of the real 0.2.0.
