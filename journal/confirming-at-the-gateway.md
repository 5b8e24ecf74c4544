# Confirming a wide scan's owners at the gateway

**Problem.** Before it answers a scan, an owner asks two disks whether its log is still open (S13). That is four of a scan's six messages.
At 35% of the reference load, these rounds were an estimated 8% of all processor time: about a tenth of the storage nodes' profile, and most of the disk nodes' main loops.

**The least that the rule allows.** A failover must go on while two hosts are down, and no answer may depend on a clock. So after a query has begun, three hosts must take part in it,
and each must be one that a failover would fence. The owner is one, and the two replicas are the others. A query of one owner cannot do with less, and can only share its round with other queries.

| Option | Verdict |
|---|---|
| The gateway counts as one of the three hosts | Not built. A seal that misses one replica would have to fence every gateway, so one more dead gateway would block it. |
| A disk's kernel answers, by acknowledging a byte on a connection that a fence resets | Not built. A proxy would acknowledge in the disk's place. |
| The gateway asks for every scan | Not built. A gateway has 125 queries a second, so few rounds would be shared, and the same messages would only move. |
| The gateway reads the catalog through the leader | Not built. It puts the coordinators on the path of queries. |
| **The gateway asks for scans of four or more owners** | Chosen. Any number of logs lie on the same few disks. |

An owner names its segment's replicas in its answer. Once all have answered, the gateway asks each disk once. Asking afterwards needs no knowledge of where logs lie, and is as strong as before,
since the round begins after the rows were pinned. All replicas are asked, so the round needs no timer for a slow one.

One case was nearly missed. A marked region whose coordinators are away answers only once another region's answer has vouched for the version (S6).
If answers were confirmed only after all had come, none would ever vouch. So after any refusal, answers are confirmed as they arrive.

**Gain.** A scan of 64 owners on eight disks takes 144 messages in place of 384. This change was timed at the reference load only together with [others](the-burst-on-the-tick.md#the-reference-load).
In two pairs of runs there, disk nodes' main loops took 0.36 and 0.33 cores before, and 0.24 and 0.27 after. The median query of the largest tenant went from 13.9 and 11.4 ms to 10.4 and 11.1.
Queries of one farm or turbine gain nothing.

**Is it right?** `DeposedOwnerTest` has a deposed owner answer a gateway that knows no better. It got the stale sum when one confirmation was enough, and when a restarted disk's boot id was ignored.
