# A write that was sent to the next owner too

**Found by** a model-run outside test of the core.

**How it showed.** A region's owner was killed, or stalled for a second. Another client read 1, wrote 2 and got a 204. Then the row was 1 again.

**Cause.** A gateway sent a batch of unknown fate on to the region's next epoch. A higher epoch proves that the first try cannot land later, but not that it has not landed:
the new owner had replayed it already. The same happened after a split, a move and a schema change. The simulator and `tallow check` both let a write take effect at any time
before its reply, also twice, so neither saw it.

**Fix.** A batch is sent again only after a definite refusal (S9). One without an answer fails its write with a 503, as soon as no batch of that write can still land.
An owner that handed the region over gets 250 ms to answer. Batch ids that owners remember would hide the 503, but would have to outlive flushes, splits and a second failover.

**A wrong first try.** It gave every former owner those 250 ms. Two tests of `DoubtfulHostTest` then missed their limits, by 4 and 12 ms. An owner that has missed a ping now gets none.

**Tests.** Both checkers now hold a write to its first sighting. Before the fix, `SimulationTest` then failed at seed 139, `LostReplyTest` failed, and `tallow check lost-replies` reported
4 violations. Three tests of `RouterTest` required the old rule. Two were replaced, and one now kills the owner where it paused it.

**Cost.** Each write that a failed owner was sent and did not answer gets a 503, where it used to succeed after the failover. For a stall, those are the writes of 0.5 to 0.7 s.
