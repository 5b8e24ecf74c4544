# Backups to many folders used up a host's threads

**Found by** an outside test of the operator's tools.

**How it showed.** Four hundred small backups, each to its own folder, left the leader with 6,443 threads. Under a limit of 4,600 tasks for the host, it and a storage node beside it died.

**Cause.** Each folder had its own pool of 16 threads, so that one which hangs stops no other. A pool starts a new thread for each task until it is full, keeps them for a minute, and was never forgotten.

**Fix.** All folders share one pool, whose idle threads are used again. A folder always gets its first thread, up to 512 folders at once. Only 96 threads in all go to folders' further tasks, at most 16 to each.

**Cost.** While seven or more folders hang, the others run one task at a time.

**Test.** `PlaceThreadsTest`.
