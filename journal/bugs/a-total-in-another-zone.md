# A time-weighted total changed with its zone or shift

**Found by** two model-run outside tests.

**Showed.** With `time AT TIME ZONE 'Europe/Paris'`, a turbine that had stood for 50 minutes of the last hour was idle for none, and the days of 23 and 25 hours both had 24. With `time + INTERVAL '1 month'`, January had February's length.

**Cause.** The aggregate weighed the shown times, and compared them with an unshifted present.

**Fix.** It [weighs the stored instants](../weighing-stored-instants.md).

**Tests.** `WeighingLawsTest` and `TimeWeightedTest.aShownTimeWeighsItsStoredInstants`, which both failed before.
