# A write landed after its 503 on a slewed clock

**Found by** an outside test of the operator's tools. An owner's clock ran 8% slow for 80 s, as chrony makes it by default. A write that had waited in a full uplink got a 503, and then overwrote its correction.

**Cause.** The gateway stated the deadline on the owner's clock from a reading of any age, with a margin of 0.1%.

**Fix.** The margin is a fifth, and a reading serves for 5 s. See [the options](../clocks-that-are-slewed.md#deadlines).

**Test.** `HeldWriteTest.noSlewLetsATryLandAfterItsDeadline` failed before the fix, and the simulator's seeds from 1,000,000,000,001 slew every clock.
