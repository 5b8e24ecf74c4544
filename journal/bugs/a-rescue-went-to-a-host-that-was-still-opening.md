# A rescue went to a host that was still opening its own regions

**Found by** [a run on 485 hosts](../the-second-run-of-many-hosts.md).

**How it showed.** After a blackout, one tenant was blind for 61.6 s, where nine in ten were served by 47 s. Of 364 regions that were moved because they did not open, the median then opened in 0.6 s, but five took 20 s. They were the last regions to open.

**Cause.** Those five went to a storage node that had nothing left to open. The other storage node of its one-core host did, for 6 s more, and the core had no idle time until 26 s later. The budget for moves asked only whether the target itself was opening. The leader found the host starved only 8 s after the move.

**Fix.** Such a region goes first to a host on which no node is replaying. It is a preference: on three hosts, each may have a region that is stuck, and a bar would then stop all rescues.

We did not move a region a second time sooner. Each owner gets twice the last one's time, so that an opening which is merely slow ends.

**Test.** `RestlessHostsTest.regionsThatDoNotOpenAvoidHostsWhereAnotherNodeStillReplays`, of whose eight seeds five failed before. The gain on real hosts is not measured.
