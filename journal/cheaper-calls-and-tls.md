# Cheaper calls, and the short path under TLS

**Problem.** At 35% of the reference load, sending, receiving and waiting for messages took about 45% of a storage node, and over a third of a gateway or a disk node.
TLS added 32% to a cluster, since it did not use [the short path](sockets-without-the-pipeline.md).

## TLS

- *Replace Netty's handler with our own.* That would leave one path, but we would own the handshake and its time limits. It was not built.
- *Borrow the handler's engine for whole records.* This was chosen. A record that arrives in parts still goes to the handler, so the gateway's charge for half-sent records needed no change.

## Calls

Three changes were made together, each for its share of a storage node's profile.

| Change | Share before |
|---|---|
| A timer is one object in the loop's own heap. Calls use it too, and their separate list of time-outs is gone. | 2.2% |
| The socket buffer's address is found once, and not by two calls into the JVM for each message | Up to 1.3% |
| A log's calls reach their peer without a look-up or a future | About 0.5% |

The first draft ran the tasks that wait for a poll before the timers that were due. A gateway that had stalled would then have sent a write before it noticed the stall (S9). `TimersTest` now holds that order.

**Gain.** Two loops exchanged one small call every 5 ms, with one more timer for each, under the quick compiler. The four cases ran at once on two crowded cores. These are microseconds of both loops for each call, in three periods of 10 s.

| | Before | After |
|---|---|---|
| Plain | 290, 305, 284 | 236, 238, 250 |
| TLS | 432, 495, 483 | 292, 316, 321 |

Two clusters then ran side by side, once, at 8% of the reference load with the quick compiler only. TLS and tokens cost 15%.

| Cores | Gateway | Storage | Disks |
|---|---|---|---|
| Plain | 0.25 | 0.49 | 0.33 |
| TLS and tokens | 0.24 | 0.56 | 0.42 |

## A cold first write

A new cluster's first write generated about a hundred codecs, on one node after another, in the interpreter. The build now writes them as class files.
In two runs each, that write took 0.45 and 0.37 s before, and 0.32 and 0.26 s after. The later build has other changes too. Release 0.4.0, whose nodes rehearse before they serve, takes 0.12 s.

## Not built

| Idea | Share of its role | Of the cluster |
|---|---|---|
| Templates that also vary the names of fields | Parsing and binding on a miss are 4% of a gateway | 1% |
| A quicker inflater | Inflating is 6% of a gateway | 1% |
| Cheaper replies | Their head is 1% of a gateway, and their JSON 2% | Under 1% |
| An owner that sleeps through the first two of three acknowledgements | | An estimated 1% |
| Rewriting lambdas and records' methods in the build, which the quick compiler runs through calls into the JVM | 4% of a storage node, 3% of a gateway | 2.5% |
