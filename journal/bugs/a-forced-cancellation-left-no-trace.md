# A forced cancellation after a rehearsal left no trace

**Found by** a tester of site changes. A trial site took over and was thrown away, and the old site ran `hand-over --cancel --force`. A restore of that hand-over was still accepted until the old site's next round, and one that was already copying finished at any later time. Both sites then took writes.

**Cause.** Only the first write of an outcome counts, and the trial had written "taken". The forced try stopped there and wrote nothing. The next restore found "taken", as it would after its own write.

**Fix.** A forced try writes `claims/overruled-ID` beside each outcome that is taken, and goes on to the next. A restore reads the pair as a cancellation, at its start and before it serves.
A try without `--force` ignores that file, since an upload can land after its try has failed, and a real site may have taken over by then.

A forced cancellation that cannot reach the folder still records nothing. Its [next round](a-running-restore-missed-a-cancellation.md) shows it.

The same tester found that the manual's way to take over from a read-only folder failed, because its command has `--attach`, which writes a claim. The error and the manual now say to leave that out.

**Test.** `HandOverTest.aCancellationThatOverrulesARehearsalStopsLaterAndRunningRestores` and `aSiteThatMayOnlyReadTakesOverOnlyOnTheOperatorsWord`.
