# What the checker found

Most runs shared a 32-core machine with builds and benchmarks, at a load average of 30 to 150. Times from it are marked "busy".

## Failures of the server

No run has lost an acknowledged write, given a stale answer or shown a mixed schema. What failed was time.

| Seen in | What happened | Cause | Outcome |
|---|---|---|---|
| `stalled-node`, dff2d32 | Service resumed after 5.5 s, 3.5 s after the lease was revoked. | The first guess was the gateway's 3.5 s deadline, which matched by chance. The coordinator took a new cluster for a cold start, and kept the regions for their old node. | Fixed. 2.4 s at 6c498f8. |
| Seeds 207 and 225, d32ac00; `overload` on one core | A gateway that had just started, and was short of CPU, left writes unanswered for over 10 s. Others sent at the same moment took 0.1 to 1 s. | It looked like plain starvation: 42 JVMs were starting on 8 cores. But only new connections waited. `ss` showed 90 to 130 of them in the kernel's accept queue for 30 s, where no deadline runs. | A first fix raised the accepts per turn, and changed nothing: Netty's epoll listener took one connection a turn regardless. Seeds 312 and 324 failed the same way until e5a012a. None has since. |
| `overload`, 6c498f8 | Offered 5.9 million samples/s on one core, the cluster stored 0.43 million, against 1.79 million before. | Gateways worked on requests that would time out anyway. | Gateways now refuse those at once (058147a). At 7b2a279, offered 7.4 million, it stored 1.96 million, against 1.74 million before (busy). |
| `coordinator-burst`, 9ecbd07, busy | After 1,000,000 procedures a cold start took 9.3 s, against 2.7 s. On a quiet host it was 3.6 s against 2.5 s. | Up to 45 MB of Raft log lay between snapshots, and was replayed. | Snapshots are taken sooner. At cba168f the disk peaked at 19 MB instead of 49, and that cold start took 3.0 s. The same run missed the 10 s limit in its first burst, with 10.9 s at a load average of about 150. |
| Seed 405, 7b2a279 | **Promise 4 was broken**: 36 s without service, until the fault was undone. | The leader was cut from the gateways only. It still heard 10 of 12 nodes, so it stayed leader. Regions moved, and no gateway could learn where to. | The leader now hands over, and followers serve routes too (8cab9ec). About 90 seeds had passed before, since a region had to move during that cut. The schedule now kills a node beside such a leader: seeds 501 and 524 then failed, and pass with the fix. |
| `soak --minutes 27`, 6004957 | The disk nodes' use stepped from 500 MB to 660 MB at minute 24, which fails the check. | Each disk node stayed at the most 64 MB journal files that it had ever needed. | [Fixed](../one-journal-per-disk.md#space-in-steps) in 8ba8cdb |
| `PromisesTest` on two cores, busy | Writes of the first seconds went unanswered for over 10 s, before any fault. | One turn of a cold gateway's loop took many seconds. | [Fixed](../a-cold-gateway.md) in 83779f8 |
| Seed 733, 6255048, busy | It passed, but a host that stopped receiving blinded its regions for 8.2 s. | The brake on cascades: two hosts had been given up just before, and the lease was revoked exactly 15 s after the first of them. | Kept, as the price of that brake |

## A real full disk

Full disks had been tested only in simulation. We ran `--role all`, and a cluster of nine nodes, on a tmpfs of 330 and 420 MB at 83779f8.
Each was written to until it refused, and later filled to the last byte by another program in the middle of writes. This was a
single trial, not a scenario of `tallow check`, and a tmpfs has no delayed allocation to fail at the sync.

No acknowledged batch was missing, then or after a restart. Queries went on throughout, and writes were taken again when tried 5 s after
there was room. In the cluster, `DROP TABLE` worked at the reserve and freed the space within 30 s. Two messages were poor:

- A coordinator that started on the full disk said only "Log already failed". It now adds "No space left on device".
- A refused write says that its storage node "has not answered", after the whole deadline. That is still so.

## Failures of the checker

- **It could not see a missing check before reads.** That planted fault passed seven seeds. In every schedule the deposed owner still reached the disks, so its next append met
  the fence within milliseconds. The schedule now also cuts an owner from the coordinators and the disks while a gateway with old routes still asks it (752c773). The third seed after that caught it.
- **It rarely saw a log trimmed or an object collected unasked**, since a run is shorter than the flush age. Even seeds now flush every 6 s.
- **`overload` passed too easily.** It offered 3.1 times a capacity measured with 16 writers, and the cluster then stored 1.48 times that capacity. It now repeats until it offers three times what is really stored.
- **The soak measured resident memory only**, which grows until a heap is full whether or not anything leaks. It now measures the live heap too.
- **Changes held before `publish` were not mid-flight**: the nodes had already confirmed them. `crash-during-ddl` noticed, since it verifies its own premise. It holds them before `commit` instead.
- **Seed 320 blamed a healthy gateway that was not healthy.** It had been sent SIGTERM, and the fault's start was recorded only when the process had ended, 3 s later on a busy machine. A fault now starts before it is caused.
- **The soak counted the checker's own connections as a gateway's open files**, and the first hour failed on that alone (349, then 489). In the second run 301 of 485 were the checker's pool, which grows with each slow moment.
  A first correction left out all of a gateway's client connections, sampled half as often and dropped the count of procedures. A review found that weaker than the original. Now only connections that the checker holds at its own end are left out.
- Seed 402 failed because four paused nodes got SIGHUP when the shell that had started the run in the background ended. Start long runs with `setsid`.
- Seed 3001 hung on two cores, after a stop fault. The checker's handler for a node's exit had taken the common pool's only thread, and waited for a lock whose holder needed that pool. It has a thread of its own now.
- Two runs on loopback chose overlapping ports. Every scenario now runs in a private network where it can.

## Planted faults

Each was a small patch to a copy of the source, run with one seed after another until the check failed.

| Patch | Passed first | First evidence |
|---|---|---|
| A fence does not shut the writer out | 1 seed | A write acknowledged by one gateway is missing 52 ms later through the other |
| A write is acknowledged after one copy | 0 | An acknowledged write is missing after a failover |
| No check before reads | 7, and 2 more with the new schedule | A write is missing 7 ms after its acknowledgement, through the gateway with old routes |
| No mark before a commit | 2 (and 4 others, tried later) | One gateway shows the new columns, and the other then shows the old ones |
| A commit's changes are replicated without its checkpoint | 1 | A rename fails with "already exists", and has taken effect |
| The log is trimmed without waiting for flushes | 0 | A row that a query had returned is missing after a failover |
| A region that is marked for new limits never asks | 0, in `pending-limits` | A write is judged by the old limit after the commit, under each of four changes |
| New limits take the mark of a drop | 0, in `pending-limits` | Writes that both limits allow get 503 |
| An owner that cannot open a region confirms orders that it has not got | 0, in `lost-region` | A rename is acknowledged while the owner is cut off |
| Such an owner confirms nothing | 0, in `lost-region` | A rename never finishes |

The missing mark is the hardest to catch, at one seed in seven: it shows only in the two seconds before a cut-off node loses its lease. A single seed is thus a smoke test, and fifty are the check.

A further patch left out the sync of files, and ran on nine hosts through a cut of all power. Objects came back empty on all their disks and regions could not open, so those cuts do
drop unsynced data. The hosts were released before the checker's time-outs had run out, so there is no printed verdict for it.
