# Hosts that kept pausing put off another's failover

**Found by** a model-run outside test of failure detection. Three of eight hosts paused together for 4 s of each 4.5 s. A fourth fell silent for good, and still owned its regions after 68 s. 0.5.0 has it too.

**Cause.** The leader waits up to 30 s for a split network. It counted that time from the silence of the many hosts, so each pause began a new wait. A spared node also got up to 2 s more after every wait, which bridged the gaps.
The same 2 s kept a node for ever if the pausing hosts held its log.

**Fix.** A split spares only the nodes that were found dead during it. The 2 s are now for all the waits of one death together.
On real processes, the case that showed the bug had its failover within 14 s, in one run.

**Test.** `DoubtfulHostTest.hostsThatKeepPausingTogetherDoNotPutOffAnothersFailover`.
