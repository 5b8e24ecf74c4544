# A new leader held a table for 20 s after a DELETE without a condition

**Found** by an outside test of recorded histories. The table took no write or query for 20 s after a change of leader, and the `DELETE` then failed.

**Cause.** One step counts the rows and then settles the count with the owners. The next leader ran that step again under the same id, and the owners refused a correction that had ended. No other step both prepares and settles.

**Fix.** An owner repeats a count that has been settled, since a count changes nothing and the table is still held.

**Test.** `EmptyingTest.aLeaderThatDiesAfterTheCountDoesNotLeaveTheTableHeld`.
