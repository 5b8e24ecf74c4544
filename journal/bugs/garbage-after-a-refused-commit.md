# A refused commit deletes nothing

## Problem

A flush writes objects and then asks the coordinator to commit its manifest. When the answer is "refused", the obvious
thing is to delete those objects.

That loses data. The first try can be accepted and its reply lost. The node is then deposed, the next owner builds on
that manifest, and the old owner's retry is refused because the epoch has changed. Its "garbage" is now live. This was
found by reasoning through lost replies while writing the retry loop, before any run.

## Options

- Ask the coordinator for the current manifest before deleting: one more request, and still a race with the next owner.
- Remember every commit's outcome in the coordinator: its state would grow with objects.
- Move the deletion bound only on an accepted commit. Names only grow, so after manifest M is accepted, nothing that is
  named by then and absent from M can ever be committed. A deposed owner's late deletion is harmless for the same reason.

The last was chosen. Its price is that a refused flush's objects stay until the region's next good one.
`StorageNodeTest` has the case.

The same reasoning applies to log trimming. A released region keeps pinning the log on its old node until the
coordinator closes it there, because until then the release may not be committed, and a crash would replay from the
trimmed position.
