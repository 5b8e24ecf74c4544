# Deaths during probation went uncounted

**Found by** running `DetectionTest` on other seeds than its own. Of 30, three cases failed on 16, 9 and 3. One was a bug, and two were flaws of the tests.

## The bug

`aNodeThatKeepsLosingItsLeaseIsPassedOverForSeconds`: a node that had died four times in four seconds was given regions two seconds later.

**Cause.** A strike was counted only once the last probation was over. So the nodes that crashed most often kept the shortest wait, 1 s, though it should double with each death.
The test passed where the second victim held none of the first one's regions.

**Fix.** The first death of each life or lease counts, also during probation.

**Cost.** A node that restarts several times in quick succession gets its regions back later, as [documented](../../docs/internals/health.md#coming-back).

**Wrong guess.** That a failover sends regions home without regard to probation. It does when they have no heir at ease, but changing that mended no seed, so it stays.

**Tests.** `HealthTest.eachDeathDuringProbationCountsOnce`, and `DetectionTest.aRegionDoesNotGoHomeToANodeThatKeepsLosingItsLease`, which failed on 60 seeds of 60.

**A second find**, by reading. A disk node or a gateway keeps its life through a stall, so its further deaths during probation still went uncounted. Its answer to a probe now ends a death.
`HealthTest.aDiskNodeThatStallsAgainDuringProbationWaitsTwiceAsLong` failed before that.

## The tests

| Case | Flaw | Now |
|---|---|---|
| `aRegionThatItsOwnerCannotOpenGoesToAnother` | It failed on just those seeds where its target was the region's heir, which holds the manifest and opens without the disks | The target is never the heir |
| `aSilentLeadersHostIsJudgedDuringTheElection` | It allowed 650 ms after a quick election. Silence counts from the first missing probe, up to 175 ms after the pause, and 60 seeds took 523 to 694 ms. | The election is slow, and the verdict must follow within 50 ms as before. A second case allows a quick one 725 ms: the probe, the silence and one review. Both allow more time than the first case did, so that stays as it was, on its own seed. |
