# Orders waited after a cut had healed

**Found** by `RecoveryTest.aSplitRevokesNoLeaseInVainAndServiceReturnsSoonAfterItsHeal`. In 4 of 40 seeds, service returned up to 3.8 s after the heal.

**Cause.** In the seed that was traced, a region opened late. `Reconciler` doubled its time-out for each lost call, also while the owner was cut off.

**Fix.** The time-out grows only while the owner answers probes.
