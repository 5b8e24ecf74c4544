# A move that the coordinators abandon

Between a region's release and the entry that assigned it, only a leader could go on. That is a few milliseconds for one move, but a drain always has some moves in that state.
Losing two coordinators during a drain therefore stopped whole tables, though writes and queries are meant to go on without them.

| Option | Result |
|---|---|
| A release that can be taken back until a second order | Not built. It only moves the gap to the second order. |
| The old owner resumes, with the consent of the successor or the disks | Not built. The assignment may still commit when the coordinators return, and would have to be undone, after the new epoch has been seen. |
| The order to release names the successor for good | Chosen. Nothing is undone, and epochs still only rise. |

The price is that a region follows its successor even if that node dies in those milliseconds, and then waits for its failover.

Five things had to hold, all found by reading:

- The old owner's report of its release must confirm no schema mark, since the successor may be serving without it. So that report and the assignment are one change.
- The successor's log must be kept, and its failover must wait, while a region is promised to it.
- The successor deletes objects that its manifest does not list. So the old owner hands over only while no commit of a manifest is in doubt, and starts no other.
- The old owner must keep the released region until it is told to close it, or it would trim the log that the successor replays.
- A pending closure from the successor's earlier time with the region must be withdrawn.

`AbandonedMoveTest` passed 400 seeds. It caught a handover without the log's tail, and a failover that ignored the promise.

A split still waits. Its children open from a manifest that only a leader can commit. They would have to replay their parent's log instead.
