# A key that came late was spoiled

**Found by** a model's reading of the fix for [a keyed INSERT that waited twice](a-keyed-insert-waited-twice.md), as a lead.

**How it showed.** In the simulator the key took 3.35 s, and the storage nodes 0.2 s. The `INSERT` got a 503, and each repeat a 409, since its rows might have been stored.

**Cause.** The write began with whatever time was left. Besides, every 503 of a write counted as doubt, even one from the queue before it.

**Fix.** A statement begins no write with less than a second left, as the gateway's door already had it. A write that fails before any row has left the gateway says so
(`TallowException.withoutEffect`). Its key is then free, and its 503 has `Tallow-Repeat: safe`.

**Cost.** An `INSERT` that has waited for over 2.5 s gets a 503 where it might have succeeded.

**Tests.** `RepeatedInsertTest.aKeyThatComesLateIsNotSpoiled`. `aTryWhoseWriteNeverLeftDoesNotSpoilItsKey` shows the same from a database's quota of samples alone.
