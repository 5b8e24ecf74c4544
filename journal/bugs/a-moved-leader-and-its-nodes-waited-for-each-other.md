# A moved leader and its nodes waited for each other

**Found by** a model-run outside test of the fix for copies under the same names, which had caused it. No release has it.

**How it showed.** A coordinator was moved, and later the coordinators' machines rebooted. If the moved one was elected, nothing was served until every other node was restarted with the new list.

**Cause.** After a reboot the leader forgets all addresses, and calls only the nodes that call it (S17). Nodes learn a moved coordinator's address only from its probes.

**Fix.** A follower passes on the registration of a node whose address is forgotten. The leader then probes that node, which learns where it is.

**What failed.** The follower first took the leader's address from its state. A tester of that fix started a copy of a cluster, whose follower found the original's address there while it replayed its log.
The copy's gateway joined the original, and a `DROP` sent to the copy dropped the original's table. The address now comes from the Raft peer that is followed.

**What was dropped.** A leader could hand over when nobody calls it, but that would have left out the nodes with an old list as soon as one had the new.

**Test.** `IntroductionsTest`. Its first case failed before the fix, and its second before the correction.
