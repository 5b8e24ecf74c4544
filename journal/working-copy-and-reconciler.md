# A working copy on the leader, and one sender of orders

**Problem.** Many steps must share a Raft entry, or 1,000 queued procedures of three checkpoints each take 3,000 commits. But a
step has to see the changes of the steps before it, and nothing uncommitted may leak (S1).

| Option | Trouble |
|---|---|
| Put commands in the log, and run steps on every replica | Steps could not read liveness or the clock, and a fixed bug would change how an old log replays |
| Run steps on committed state, and let only independent ones share an entry | Every pair of steps needs a proof of independence; two creates already share the next id |
| One state with undo, as in Kafka's timeline structures | Every collection must be versioned |
| Two copies on the leader, committed and working | Twice the memory, and each change applied twice |

The last was chosen, and the only one built. At first a new leader made its copy when elected, on the guess that copying
maps of immutable records is nearly free. With 75,000 regions, rebuilding the indexes took 500 to 830 ms of CPU (three tries on a
busy machine), all of it blind time if the leader's host had failed. Followers now keep the second copy up to date.

Each entry names its predecessor, and a replica skips one that does not follow. Repeated, late and wrong-term proposals are then
harmless whatever the Raft library does. A leader that sees a foreign entry applied throws its working copy away. A linearizable
read is just an entry, shared by all who wait.

**Orders.** The design had each step return messages. Then each procedure needs its own retries, and its own answer to "the owner
changed while I waited". Instead a region's record has the index of its latest orders and the index that its owner has confirmed,
and one class closes the gap. `AlterTable` has no line about nodes. Confirmations were going to be soft state, but a new leader
would then have sent all 75,000 regions again. They are replicated, and usually ride in the entry of the step that they wake.

**A wrong guess.** After a restart of the whole cluster, the first storage node up would be handed every region, so failovers wait
for a region's own node while "no inherited lease has answered". A brand-new cluster has no inherited lease either, and so for its
first 10 s held back every failover. A scripted simulator test and `tallow check stalled-node` (5.5 s blind) found it within
minutes of each other. The wait now applies only to leases older than the leader's term (c31abfe).

**Another.** Only the leader served the feed, so that a stale follower could not hold a gateway back, and it handed over only when
it missed storage or disk nodes. `tallow check promises --seed 405` cut the leader from the gateways alone while regions moved:
36 s of 503s, until the cut was healed. The simulator had never drawn that cut, and heals all others within 8 s. A follower now
answers when it has news, and missing gateways also cause a hand-over.
