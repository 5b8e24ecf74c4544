# A shorter path for writes

**Problem.** In 0.4.0 a write took about 3.6 ms of processor time over all nodes, and its profile was flat. A prototype with a short path, direct codecs and
query templates used 17 to 20% fewer cores, but skipped tokens, admission, budgets and S9. This entry is about building that path with every check kept.

**Method.** `tallow bench fleet --scale 0.25 --queries 0 --changes 0` sends 300 writes a second. Three builds ran side by side on the same 8 cores of a machine
whose other cores and disk were overloaded. The figures are milliseconds of processor time for each write over 20 s, without compiler threads and with the nodes' idle work.
Each is one run. Identical storage nodes differed by 9 and 16%, so only the gateways' changes are clear.

| After about 50 s of load | Gateways | Storage | Disks |
|---|---|---|---|
| With [resends](resending-a-batch.md), which made one object of a delivery and of a write on its owner | 1.21 | 2.23 | 1.74 |
| Also one object for each layer of a call, one timer for all calls, and generated codecs without boxes | 1.20 | 2.08 | 1.72 |
| Also one object for a write on its gateway, remembered names, and small bodies parsed on the loop | 1.03 | 2.27 | 1.77 |

| After about 150 s, with flushes under way | Gateways | Storage | Disks |
|---|---|---|---|
| 0.4.0, with its start-up cache | 1.17 | 2.31 | 1.84 |
| All of the above, without a start-up cache | 0.86 | 2.60 | 1.76 |
| Also syncs on the disk's loop while they are quick | 0.86 | 3.01 | 1.84 |

0.4.0 logs to three disks and waits for two, where the new builds log to four and wait for three. So gateways save a quarter, and the sum has not fallen.

**What each change removed,** as shares of a gateway's profile before it: about 6% for decoding names and looking up their columns, about 8% for waking workers,
and about 3% for streams and sets over a plan's tables. The three were timed only together.

**Tried and dropped: the sync on the disk's loop.** The commit "Sync the journal on the loop while syncs are quick" has it. It syncs a small group on the loop while syncs average
under 2 ms and none has lately taken 20 ms. It showed no gain, but the busy disk probably kept it off most of the time. Handing the sync over takes about an eighth of a disk node's time.
It was dropped because probes and queries' confirmations then wait behind the disk. Doing it properly needs a second loop that owns the journal and the appends' connections.

**Not built.**

- Remembering series. Hashing their tags did not show in the gateway's profile.
- Flushing many regions into one file and one Raft entry. Merging and encoding took 18% of a storage node while flushes ran, and that would stay. Writing objects' files took 11% of a disk node.

**A wrong guess** was that the transport's futures and timers were a large part of the cost. Removing them gained no more than the noise.

**What is left.**

| Role | Largest parts |
|---|---|
| Storage | Encoding flushes 18%, polling and reading sockets 17%, the JVM's own threads 10%, sending 8% |
| Disk | Writing and syncing the journal 20%, objects' files 11%, listing folders to find lost files 5%, checking that the journal's file is in place 4% |
