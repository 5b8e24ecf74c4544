# A hang-up that races its client's correction

**Found by** [an earlier outside checker](a-try-that-outlives-its-client.md), and measured again by a model-run outside test of the core.

**How it showed.** A gateway stalled for 0.5 s. Its clients hung up after 0.2 s, and wrote other values elsewhere. 10 to 13 of 300 corrections were undone.

**Cause.** The gateway sent writes that it had taken up before the stall, ahead of the hang-ups that waited in its sockets.

**Fix.** A try leaves only after a poll that began after it was ready. A stall can still fall between that poll and the send, so the try also carries a time by which it must arrive:
0.1 s and two recent round trips after the poll, on the owner's clock. A later one gets a definite refusal, and is sent again if its client is still there.
The bound is checked on arrival and not after the owner's queue, where it would make a busy owner refuse work and get it twice. Owners of 0.3.0 ignore it.

**Tests.** `HeldWriteTest.aTryThatWasHeldUpWhileItsClientHungUpIsDropped` failed before the fix.

**What cannot be fixed.** Take two runs. In one, a client sends a write that the network holds up, hangs up, and corrects the row through another gateway; the hang-up is held up too.
In the other, one client writes the "correction", and a second client then sends the first value and waits. Every node gets the same bytes at the same times in both.
The second run must end with the first value, so the first does too. Telling them apart needs an order between a client's requests, which none of the protocols carries.
It is therefore [a limit, and no bug](../a-hidden-hang-up.md).

**Cost.** A write whose trip suddenly takes 0.1 s longer than the last is sent twice.
