# A run on many hosts passed whatever it took

**Found by** an outside review of the run on 480 hosts.

**How it showed.** The report ended in `PASSED` after a blackout that was blind for 55 s, and would have after 500 s. It gave the leader's death 3.4 s, for a probe that began 29 s later.

**Cause.** The verdict had no limit for a blackout, none for probes between the faults, and none for the time until every node was up. The file of faults had no ends, so each fault was charged with 30 s. `FAILED` did not say why.

**Fix.** The file gives each fault's end, and a fault is watched for 10 s past it. A blackout counts from the return of power, and has 60 s. A probe apart from the faults has 30 s, so the shorter watch hides nothing.
`bin/many-hosts` also fails if a fault was not made, or if the leader showed no recovered cluster within 60 s. The verdict names each broken promise.

**Tests.** `BlindTimeTest` and `FleetReportTest`. The script's own two rules have no test in CI.
