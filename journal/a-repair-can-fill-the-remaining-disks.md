# A repair can fill the remaining disks

**Found** by reading, and shown in the simulator. It is **open**.

**How it shows.** One of four nearly full disk nodes is lost. The others fetch its copies until they are full, and writes get 503. Nothing is lost.

**Cause.** A repair's objects may use the reserve like those of a flush, and the leader chooses targets by their number of regions, not by their room.

**Considered, and not tried.** Stopping the fetches above the reserve. That leaves regions with two copies and the nodes `catching_up`, and buys only the minutes that the load needs for the rest.
A real fix plans by bytes, which the leader does not know for a region's folder.

**Test.** `RepairRoomTest.writesGoOnAfterOneIsLost` is expected to fail. Its control passes.
