# Last values outgrew their cache

**Found by** a model-run outside test of the core. 0.3.0 has it too.

**How it showed.** 80 queries indexed the last values of 300 short texts. Each series then got a text of 20 KB, and the 48th of the same queries ended the node with `OutOfMemoryError`.

**Cause.** An entry that was brought up to date kept its first weight. That weight also counted one byte for each character.

**Fix.** An entry counts its texts as they change, at the size that they have as strings.

**Test.** `KeptTextsTest.lastValuesThatOutgrowTheIndexLeaveIt`.
