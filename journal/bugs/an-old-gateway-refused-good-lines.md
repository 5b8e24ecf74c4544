# A gateway of 0.3.0 refused good lines after the upgrade

**Found by** a model-run outside test of the operator's tools.

**How it showed.** A gateway started from 0.3.0 after cluster version 4 was on. Once an `ALTER DATABASE` had run, it answered every write with a final 400, which collectors drop.

**Cause.** The leader refused only its registration, and still sent it the catalog. It could not read that, and passed the error on.

**Fix.** A request for the catalog says which versions its sender speaks, as a hint. No coordinator answers one that lacks the cluster's version, so such a gateway has no catalog, and answers 503.

**Test.** `UpgradeTest.anOlderGatewayAnswers503OnceTheVersionHasRisen` failed before the fix.
