# A repair can fill the remaining disks

**Found** by reading, and shown in the simulator.

**How it showed.** One of four nearly full disk nodes was lost. The others fetched its copies until they were full, and writes got 503. Nothing was lost.

**Cause.** A repair's objects could use the reserve like those of a flush, and the leader chooses targets by their number of regions, not by their room.

**Fix.** The disk node decides, since it knows its room, and from its comparisons how many peers hold each object (`ThirdCopies`).
An object that two other disks of its region hold is fetched only while twice the reserve is free, and a sixteenth of what the repair has taken.
Any other is fetched as before, so no object stays on one disk for the sake of writes. A peer counts as a holder for its first 30 s of silence, or one restart would fill the disks after all.
A former disk's handover meets the same limit, and that disk keeps its folder meanwhile.

**Rejected.** A plan by bytes needs a new report of each folder's size, and would not bind an emptied node that refills itself. A floor for all fetches would leave last copies unrepaired.

**Cost.** On a disk with under 512 MB free, or one that a repair would fill to over about 94% of its room, third copies wait. The node is `catching_up` until it has room, which holds up a drain or a roll.
Writes still fill the room that is left, and faster than before, since fewer disks share them.

**Tests.** `RepairRoomTest.writesGoOnAfterOneIsLost` and `ThirdCopiesTest`. Both are simulated; no real disk was filled.

**Left.** A tester of the fix showed on real processes that an added host gets no copies while third copies wait. `RepairPlan.balance` needs every disk node of the cell to have caught up.
No fix was tried, and it has no test yet. The change stays, since before it the writes stopped.
