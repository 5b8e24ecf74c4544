# Two outages that needed no overload

## A full disk that could not be freed

On full disks, `TRUNCATE` or a collector's new table waited for room for new regions while it held locks, and every drop queued behind it.

| Option | |
|---|---|
| Let drops overtake | Locks are granted in the order of the ledger, which is why none has to be restored and no cycle can form |
| Fail whatever would wait for room | `TRUNCATE ... PURGE` could then never free space, and each collector's retry would leave a failed procedure |
| **Need no space** | Chosen. A new region is empty, so it may go on full disks, and to an owner that cannot write. |

Restores and `UNDROP` do write while they hold locks, so they are rolled back when they are in the way (`FullDisks`).

The first fix covered only the disks, and passed in the simulator. Real processes still hung: there every storage node had failed a write, and called itself
unhealthy. That also stopped failovers, and so any drop of a dead node's regions. The test now makes every node fail a write first.

A shorter TTL frees space by writing a manifest, which a disk with under 64 MB refused. The floor now sinks with an object's size, to 32 MB.

## A hold that outlasted its cause

Two owners that crashed while they flushed inherited rows held that flush for an hour, and the region's writes stopped. A crash soon after a takeover always
looks like that, since the flush is the first thing that a new owner does.

The leader cannot learn why a process died, so it has to try again. Its trial waits until the new owner has asked for 2 s, which parts it from the takeover. After the second
loss it waits 16 s, still within the promise, and only a third makes it wait longer. The price is that a flush which really is fatal takes four nodes in its first minute, where it took three,
and one more after 64 s, 256 s and so on. A held compaction stops no write, so it keeps its hour.
