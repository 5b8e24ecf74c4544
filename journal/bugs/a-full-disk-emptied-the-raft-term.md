# An election on a full disk emptied the Raft term

**Found by** a model-run outside test of the operator's tools.

**How it showed.** Another program kept three hosts' disks full, and the leader paused for 4 s. `raft-meta` then had 0 bytes on all three coordinators.
None started again, however much room there was, and no command gave a way out.

**Cause.** Ratis writes the term and the vote to a draft, and renames the draft when it closes it, even after a failed write. It then runs on.

**Fix.** A coordinator whose file is empty exits, so that its next start can free the spare room. That start writes a term a million past the last one in its log or snapshots.
A higher term is always safe in Raft, and in the skipped terms it can vote no second time. S15 still holds it back until its peers have reported.

**What failed.** A tester of the fix mended one follower beside a sitting leader, and it never rejoined. S15 refused that leader's appends before Ratis could answer them with the higher term.
Appends below the member's own term now reach Ratis, which takes nothing from them. The same wait could follow a candidate's death just after it had stored its term.

**What was dropped.** A link to the last good file would not have mended a folder that 0.3.0 had emptied. Replacing the class in Ratis would have rested on the order of the class path.

**Tests.** All cases of `TermFileTest` failed before the fix. The script that found it passes on real processes.
