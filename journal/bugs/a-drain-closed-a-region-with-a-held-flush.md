# A drain closed a region with a held flush

**Found by** a tester of [the fix for held flushes](a-held-flush-kept-its-region-closed.md).

**How it showed.** A region with a held flush had moved to the one large node, and served. A drain of that node gave it to a small one, which could not open it. It took no write for 59 s, and a later hold lasts up to an hour.

**Cause.** Only balancing and handing back asked whether a flush was held. Drains, evacuations and `tallow regions move` did not.

**Fix.** The rule is now `MoveRegion.mayGoTo`, which every move passes before it releases a region: during a hold, the target needs as much memory as the owner.
A drain moves the node's other regions first, and then waits for such a target or for the end of the hold. An operator's move is refused with the reason.
The rule goes by the hold's time, since its record stays until an owner asks to flush again, and an idle owner may not ask for long.

**Cost.** The leader does not know how long a region's tail is. So a held region also stays when a smaller node could have opened it, even if its owner is slow.

**Tests.** `LessMemoryTest.aDrainLeavesItThereUntilTheHoldEnds` and `anOperatorCannotMoveItToASmallNode` fail without the fix. `aDrainGivesItToAnotherLargeNode` shows that a drain waits only if it must. No test covers an evacuation. The tester's script now sees no pause in the writes.
