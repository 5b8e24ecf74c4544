# A cancelled restore took the hand-over

**Found by** a model-run outside test of site changes.

**How it showed.** The old site ran at cluster version 6. The operator cancelled the restore while its last step waited for a round, and it was rolled back. At that round the hand-over was still recorded as taken, so neither site served until `hand-over --cancel --force`.

**Cause.** The wait and the record were one call, and a call outlives its procedure.

**Fix.** The record is a call of its own, which a cancelled procedure never begins. The restore still confirms, records and serves in that order, so two sites cannot both serve.

**Limit.** An upload that has begun before the cancellation can still land. The old site then needs `--force`, which is the safe side.

**Beside it.** If a forced cancellation found a takeover and could not overrule it, its error did not say that a site had taken over. It does now.

**Tests.** `HandOverTest.aRestoreThatIsCancelledWhileItWaitsForThatRoundTakesNothingOver` and `aTakeoverThatCannotBeOverruledIsNamedInTheError` failed before the fix.
