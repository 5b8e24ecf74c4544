# A late run let a spike pass `FOR`

**Found by** an outside test that recorded alarms under faults.

**How it showed.** A gateway paused for 2.7 s. All six spikes of 2.3 s that began just before it woke fired under `FOR '3 seconds'`. 0.6.0 does the same.

**Cause.** A new alarm was dated by its run's planned moment, so that evaluators agree. A late or slow run reads rows that are younger than that.

**Fix.** A run that ends over 250 ms after its moment dates new alarms by its end. Such an alarm then falls just short at the run that was to fire it, so the next run comes within 10 s, whatever the period.

**Rejected.** Dating every alarm by its run's end is exact, but then each `FOR` of whole periods takes one more run, and no two evaluators write the same history. A `FOR` can thus still be short by 250 ms, besides what falls between runs.

**Tests.** `LateRunsTest.aSpikeThatALateRunFindsDoesNotPassFor` failed before the fix. `aLateFirstRunDoesNotCostALongPeriod` fails without the early run.
