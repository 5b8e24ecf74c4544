# A new leader forgot fatal work

**Found** by a model's review of [the hold on fatal flushes](a-fatal-flush-killed-four-nodes.md). After a change of leader, a held flush killed two more nodes, and so did a held compaction.
When the leader was lost with each owner, nothing bounded it: 49 deaths in a simulated minute, against 3.

**Cause.** The tries and losses were counted only in the leader's memory.

**Fix.** Each region's latest try is in the replicated state, and is committed before the owner gets its permit. A manifest of that kind clears it.
A hold's end is noted by the wall clock, and a new leader waits for the rest of it, but for one whole hold at most. Starting it afresh would let frequent elections hold a flush for ever.

**Cost.** One small change in a Raft entry for each background flush and compaction, which waits for that commit before it begins.
It needs cluster version 4. Until that is on, the count stays in the leader's memory. Work that a blackout cuts short now counts as one loss.

**Not built.** Noting only the tries that follow a loss. It saves the entry, but forgets the first death whenever the leader shares it.

**Tests.** In `FatalWorkTest`: `aNewLeaderKeepsHoldingAFatalFlush`, `aNewLeaderKeepsHoldingAFatalCompaction` and `aLeaderThatIsLostWithEachOwnerStillCountsThem` failed before.
`newLeadersDoNotProlongAHold` guards the other side. All are simulated; no real flush has been made to kill its node.
