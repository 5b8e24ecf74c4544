# The benchmark reported a calm that never came

**Found by** a tester at the system's limits. Without `--peak`, `bench fleet` said "calm after 13.5 s" while collectors were behind for 50 s.

**Cause.** `Timeline` looked only until the fault's end, and gave that end if the last second was not calm. So the figure could never exceed the fault's length. The table of blind times had the same column, also with `--peak`. The table of episodes was right.

**Fix.** It now looks for three calm seconds after the fault's last lapse, for as long as the load ran. If there are none, it gives a lower bound, such as `>13.5`.

Earlier figures in the journal that come from runs without `--peak` may be too low for this reason.

**Test.** `TimelineTest.theTimeUntilCalmGoesOnPastTheEndOfTheFault` and `theEndOfTheLoadIsNoCalm`.
