# A failed commit undid later writes

**Found by** a model-run outside test of the core.

**Showed.** A `COMMIT` timed out in the queue. Another client then wrote its rows. The commit ran afterwards, overwrote one and deleted the other. A lone `UPDATE` of a unique column did the same after its client had gone.

**Cause.** Only corrections asked whether their client still waited. A block compares the rows that it changes by value, and those that it merges not at all.

**Fix.** A block with rows names its gateway, which the leader asks under the hold, just before the commit (S19).
A model-run outside test of that fix found that it missed a reload, whose rows are staged. Such a block now holds the tables that it empties or drops, and asks too. Later tests found the same for a swap by renaming and for a dropped column, so it holds every table that loses a name.

**Test.** `OneOutcomeTest.aCommitThatTimedOutUndoesNoLaterWrite`.

**Cost.** One more round trip under the hold, and `40001` if the gateway is silent for a second. The gateway and the leader both need 0.5.1.

**Kept.** A block under an idempotency key goes on after its 503, since its client's next try must find it. A block without rows went on too, [until that hid later writes](a-swap-without-rows-landed-late.md).
