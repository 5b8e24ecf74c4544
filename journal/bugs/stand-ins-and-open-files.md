# Stand-ins and open files

**Problem.** `tallow bench coordinator` ran out of its 20,000 open files, and then logged one warning tens of thousands of times. Counting sockets
showed why. Followers now keep a connection to every node, so a stand-in takes four files, and 5,200 of them cannot share one process.

| Option | Result at 1,000 hosts, under a limit of 12,300 |
|---|---|
| One port on all interfaces, in place of one for each stand-in | Not built. It would listen beyond loopback. |
| Drop the followers' connections | Not built. They are part of what a change of leader is measured with. |
| Several processes of stand-ins, with 5 files a node, then with 8 | Both times one process still reached the limit |
| The same, and witnesses that send no ping | Chosen. No process passed 7,200 files. |

I took the first overflow for too small a margin. It had no bound: the leader picks witnesses at random, and each pair of witness and silent
node kept its connection. Real nodes keep them too, but each in its own process.

The warning came from each listening port, once a second. A filter on the log now lets the same warning through once in ten seconds, for any
node and any cause. The runs that overflowed with it logged one.
