# A hung folder held the memory for all copies

**Found by** a model-run outside test of the operator's tools.

**How it showed.** S3 fell silent during a restore, which was then cancelled. A backup and a restore with a sound local folder stayed at `copy` until S3 came back.

**Cause.** A storage node's copies share one part of the heap, and a copy kept its room for as long as its call to the folder hung.

**Fix.** A folder's thread sees an object only in pieces, through a `Parcel`. If a copy moves under 1 MB in a second while another folder waits for room, its bytes and its room are recalled.
When its call returns, it begins again if it still needed them, with four times the patience, so two slow folders both end. The folder with the fewest copies under way goes first.

**Rejected.** A share for each folder has no bound. A time limit frees nothing, since a call to a hung share cannot be ended.

**Cost.** A slow folder may repeat a copy while another folder is in use. Each hung thread keeps a buffer of 64 KB, or the S3 client's own, outside the share.

**Tests.** `S3BackupTest.aRestoreThatHangsHoldsUpNoOtherFolderAndEndsLater` failed before the fix. `CopyMemoryTest` and `HungFolderTest` cover the new parts.
On real processes with a heap of 619 MB, five folders hung in the middle of objects of 1.2 MB: in reads and in writes, on S3 and on a share.
A backup and a restore with a sound folder had not ended after 30 s before the fix, and took 0.3 to 0.5 s after it. The hung jobs ended once their folders were back.

**A second fault.** A tester of the fix ran local backups beside one that crawled to S3 at 300 KB/s. They took 0.6 s, 5.3 s and then over 30 s, against 0.3 s alone. By the code, each recall quadruples the slow copy's patience.
A waiting copy now grants a stalled one no more patience than it has itself. A quick folder thus waits one second at most, and two slow ones still lengthen each other's tries.
`CopyMemoryTest.aSlowFolderHoldsUpOthersNoLongerAfterManyRecalls` failed at its second backup before that.
