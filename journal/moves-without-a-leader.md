# A move or a split that the coordinators abandon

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

## Splits

A split released its region, flushed it, linked its objects, and only then committed the children. Each of those steps needed a leader, and the region served nothing meanwhile.

| Option | Result |
|---|---|
| The parent resumes if no leader asks for its last flush | Not built. Once it has answered, it cannot know whether the children were committed, so the gap only shrinks. |
| Both children stay on the parent's node, and one is moved afterwards | Not built. It needs a second release, and a second kind of promise. |
| Link while the parent serves, promise each child to a lease, and let the children replay the parent's log | Chosen. It is the promise of a move, made twice. The flush and the links also leave the time in which nothing is served. |

That needs the manifest to be fixed when the promise is made, so the leader now refuses the old owner's flushes from then on, and the order carries the last manifest.
This replaced the third point above: the owner no longer has to know the fate of its own last commit.

Handing nothing over under a mark was too cautious. A successor that has the mark is as safe as an owner that missed the change's end. Only a drop or a truncation is different, because it
discards hidden children.

Two traps were found by reading. An heir reads a child's unflushed log under the child's id, finds nothing, and would have recorded that as "no rows". So each stretch of log now names the region that it is filed under.
And a gateway that has the children's routes from the owner may then hear of the parent from a lagging coordinator, which would give it overlapping routes.

`SuccessionModel` searches every state of one move or split with two rows, a flush, a schema change and both failovers. It finds a violation when any one of its eight rules is left out.

A lone coordinator made no promises at first, since it may lose them with its folder. [It now does.](bugs/a-move-waited-for-a-lone-coordinator.md)
