# Withdrawing entries that full disks refuse

**Problem.** A query [waits for a write that is in the log past its deadline](bugs/a-write-appeared-after-its-503.md), or that write could appear after its 503.
Full disks store such writes in their reserve. But a disk that something else has filled has only the 4 MB of its reserved file, and a disk whose writes fail has nothing.
Queries then waited for room, where in 0.4.0 they went on.

| Option | Verdict |
|---|---|
| A larger reserved file | Each writer may have 16 MB under way, and a disk node serves 40 writers. It does nothing for a failing disk. |
| Forget an entry that every replica has refused | Disks fill one after another, so usually one has it. A failed sync may also have stored it. |
| The writer ends its lease, and tells the leader where its log ends | Readers need no change. But all nodes would fail over at once, and again at their next write. |
| **A roll that records the unacknowledged entries as withdrawn** | Chosen. Only this was built. |

Disk nodes index a log by entry number alone, and rely on a number fixing its bytes. So the numbers are not used for rows again.
They become a segment of their own, which has no replicas. A mere gap between segments would have been less code, but a reader could not have told it from a segment that is missing by mistake.

**What we nearly missed.** An owner tells heirs and successors where its log lies, from the list in its latest orders. A stale list used to be harmless. Now it would show
the withdrawn entries as part of an open segment, and a disk that has them would serve them. So the writer completes that list from its own record (`OwnSegments`).

**What we did miss,** until a second reading. At first the writer skipped the numbers on the disks too. A lone coordinator that goes on from an older folder knows nothing of the withdrawal,
and takes a gap as proof that everything before it was trimmed. It would have dropped acknowledged rows. Disks that lack a withdrawn entry now get an empty one in its place.

**Such a coordinator still replayed a withdrawn write** from a disk that had stored it, as the simulator then showed. The withdrawal had to be on the disks too.

| Option | Verdict |
|---|---|
| A later log entry names the withdrawn ones | Full disks would refuse that entry as well |
| The salvage drops entries that lack a quorum | The old folder does not know the later quorum, and with one copy there is nothing to count |
| **An empty file whose name is the note** | Chosen. It needs no block, and the withdrawal commits only once one replica has synced it. |

Our first salvage cut only open segments, and changed nothing: the leader fails dead owners over before it has surveyed the disks. It now cuts any segment.
We also meant to delete a note once its entries were trimmed. But a disk node that restarts finds trimmed entries again in journal files that other logs have kept.
The price is that a lone coordinator withdraws nothing while no replica can even create a file.

**The reserve stays,** because it works without the coordinators. The writer also asks whether a leader answers before it proposes a withdrawal. It can acknowledge nothing while
that is in doubt, so without the question, writes would wait for the coordinators even once there is room.

**What remains.** With no reserve and no coordinators, nothing can record the write's fate, and the region's queries wait. So they do before cluster version 5.
