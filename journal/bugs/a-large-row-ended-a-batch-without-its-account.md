# A large row ended a batch without saying what was stored

**Found by** a model-run test of the latest fixes. With memory full, a row of 69 KB got a bare `FATAL 53000`, although 116 of the batch's 131 rows were stored.

**Cause.** The decoder refuses a message over 10,000 bytes that has no room, and its error bypassed the conversation.

**Fix.** The conversation adds its account of the batch. While a statement is running, it says that earlier ones may have taken effect.
The connection still closes: to keep it, the decoder would have to skip the message in order, which was not tried.

**Test.** `CrowdedBatchesTest.aDisplacedBatchIsToldOfItsStoredPiece`.
