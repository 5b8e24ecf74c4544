# Heirs that fit, and killed hosts

**Problem.** With an hour stored at the reference load, one run was blind for 1.55 s after a host's kill and for 1.35 s after a stall. The targets are 1 and 1.25 s.

## Two thirds of the heirs were not ready

In that run, 4,119 of 6,000 regions had an heir that lacked something. Queries for all fields of one turbine make every field hot, so an heir wanted the whole hour. We estimate that at 130 MB a node, with room for about 50.
It filled one region after another, pages before log, and dropped whole regions when its own rows grew. But a failover lasts until its slowest region serves.

| Option | Verdict |
|---|---|
| More room | Not built. Memory already misses its target. |
| The same share of every region's list, with the most useful parts first | Not built. The order would split reads that are now joined. |
| **Only the fields that scans read across all keys; logs first; regions in turn; large pages dropped first** | Chosen. A query for one farm needs a page or two of each object, which is one round trip once the index is there. |

Pacing is a second cause, and is unchanged. On these virtual machines a loop waits for a core about as long as it runs, even when three cores in four are idle. So `SpareTime` takes such a host for one at its peak.

## A killed process keeps its ports

The leader found the killed host's storage nodes gone between 0.19 and 0.60 s after the kill. Linux frees a process's memory before it closes its sockets, and until then the process is merely silent.
Now, when two of a host's processes are gone and all the others fell silent with them, the host is dead after 0.15 s. One gone process is not enough, since a neighbour may be pausing by chance. A wrong verdict costs only a failover.

**Neither change has been timed alone.**
