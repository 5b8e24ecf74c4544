# A long log did not fit a full disk

**Found by** a test of the operator's tools, and [left open](a-full-disk-was-no-spare.md) at first.

**How it showed.** On three hosts, one disk was full and another host died. A failover with over about 40 MB of log waited for room, and so did the `DROP` that would have made some.

**Cause.** The seal must put entries that may lack a quorum on a second disk (S12). Nobody knew where those began, so it copied the whole segment.

**Fix.** Each append says how far the log is acknowledged, and a replica repeats that when it is fenced. A full disk then fetches only the entries from there on, and may use its reserved file for them.
The earlier entries have had their quorum, like those of any closed segment. Repair fetches them once there is room.

| Option | Verdict |
|---|---|
| Split the segment at that entry | Not needed. Readers and repair already go by the page, and ask the next replica for what one lacks. |
| Always copy only the end | A disk with room should still give the whole segment a second live copy before the region serves |
| Copy the end only after the whole copy has failed | The failed copy would use up the room that a manifest needs in order to free space |
| The disk decides for each page, by whether it is full | Chosen |

The number is kept only in memory. A replica that has restarted reports 0, and on three hosts a seal then waits for all replicas anyway.
It is used only if one replica has the whole segment undamaged, so damage still holds the seal up, where `force-seal` can end it.
The three new fields are hints, so nodes of 0.6.0 copy the whole segment as before, and nothing stored changes.

**Cost.** A number in each append. A short log that used to be copied whole to a full disk now has one live copy of its earlier entries until there is room.

**Tests.** `FullDisksTest.aLogOnTheOnlyTwoRoomyDisksIsSealedWithoutOneOfThem` has the case that was expected to fail, and now also counts the rows and drops the table.
`LogSealTest.aFullDiskTakesOnlyTheEndThatMayLackAQuorum` loses the only whole copy after the seal. It catches a planted fault that calls the whole log acknowledged.
The test of the failover's error message needed a failover that waits, so its disks now fail their syncs.
