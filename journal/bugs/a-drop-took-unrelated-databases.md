# A drop took unrelated databases

**Found by** a model-run outside test of the fix that drops a database's retention policies, before any release had it.

**Showed.** InfluxQL's `DROP DATABASE acme` dropped `"acme/plant1"`, though there was no `acme`.

**Cause.** Policies were found by the prefix of their names alone.

**Fix.** Only a database that exists has policies, as in `SHOW DATABASES`.

**Test.** `AgainstInfluxDbTest.aNameThatIsNoDatabaseHasNoPoliciesToDrop` failed before.
