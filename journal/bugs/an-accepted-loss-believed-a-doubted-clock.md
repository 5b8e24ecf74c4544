# An accepted loss believed a clock in doubt

**Found by** an outside test of the operator's tools. A lone host's clock was a year ahead, and doubted. After `accept-loss`, all 1,000 live rows were hidden, and then deleted.

**Cause.** The salvage threw the stored time away, and started from the newest row or change. The wrong clock had dated both.

**Fix.** It starts from the older stored time, and leaps only to a time that a flush has recorded or a running node goes by.

**Test.** `LoneHostTimeTest.anAcceptedLossBelievesNoClockThatWasInDoubt`.
