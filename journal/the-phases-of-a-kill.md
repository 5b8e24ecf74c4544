# The phases of a kill

**Problem.** A killed host is blind for 1.3 s on 32 cores and 2.2 s on 16, against limits of 1 and 2 s and a goal of 0.5. We timed each phase, and built six changes against what that showed.
**None shortened blind time.** One was kept, because it shortens the wait of other requests.

## The rig

```sh
taskset -c 23-29 tallow cluster up --dir c --storage 18 --disk 6 --gateways 3 --hosts 6 --memory 17g
tallow bench fleet --cluster c --pin 23-29 --scale 0.225 --seed 72 --stored 600 --fault kill:host --repeat 9 --fault-gap 20
```

That kept the seven cores 42% busy. A second run had 24 storage nodes, scale 0.3, 400 s stored and twelve kills with twelve schema changes each, and was 52% busy.
Each node had its share of the reference load. A temporary trace gave the times, and the changes were switched on and off between kills. **The rest of the machine was overloaded.** No answer was wrong.

## Where the time goes

These are seconds after the kill, until half, 90% and all had finished, without any of the changes.

| | The rig's quickest | Its slowest | Full size, 32 cores, 40 schema changes |
|---|---|---|---|
| Leases revoked, after their fences | 0.11, 0.12, 0.12 | 0.23, 0.24, 0.24 | 0.38, 0.42, 0.42 |
| New owners chosen | 0.11, 0.12, 0.12 | 0.23, 0.24, 0.24 | 0.44, 0.47, 0.47 |
| Orders arrived | 0.26, 0.30, 0.41 | 0.64, 0.78, 1.06 | 0.61, 0.74, 0.89 |
| Regions open | 0.31, 0.45, 0.56 | 1.32, 2.01, 2.13 | 0.71, 0.93, 1.16 |
| Tenants' writes acknowledged | 0.29, 0.52, 0.57 | 1.65, 2.10, 2.15 | 1.03, 1.17, 1.21 |
| Their queries answered too | 0.29, 0.53, 0.59 | 1.66, 2.10, 2.18 | 0.97, 1.18, 1.31 |
| Regions that opened afresh | 21 of 245 | 228 of 315 | Up to 5% |

A round of probes alone takes about 0.1 s. Gateways had their routes before the last orders arrived.

- **The last regions on the rig were those that no heir had open,** in about 15 of 21 kills. Such an opening took 0.1 to 0.9 s at the median, and a takeover about 0.05.
- **Some heirs were out of memory.** Four of 18 were heir to up to twice the average, and a node has room for about 1.3 times. The leader's review names the same heir again for each group, so it does not end a skew.
  Once one heir inherited 89 of a host's 301 regions, and refused writes for 3 s until it had flushed.
- **Other heirs filled slowly.** Requests come in bursts, so the budget takes a half idle host for a full one, and often gave heirs 2 to 6% of the time.
- **Orders wait for their pace.** They carry whole schemas, 1.3 MB for 330 regions, and the first volley is 64 KB. On four busy cores, the last orders left 0.42, 0.25, 0.43 and 0.49 s after the last assignment.
  With no pace that was 0.13, 0.15, 0.25 and 0.19 s. Building and sending them took the leader's cold code 0.06 to 0.22 s.

## What we tried

| Change | Commit | Its own effect on the rig |
|---|---|---|
| **A request that waits for an owner leaves the door, and queries then keep their order for a second** | 25a61c81, kept | A kill's longest wait at the door was 0.11 s at the median of twelve, against 0.31 in nine. Nine of the twelve had other changes too. |
| Heirs are paced by the host's load | 63eb64ac | They got about half of the time in calm, and 2 to 15% before |
| An heir borrows from the page cache for its rows | 7bce0ffb | With the pace and the relief, two kills opened 2 and 6 regions afresh. With those two alone, six kills opened 2 to 114. |
| The leader relieves heirs that have too many | 8392bc77 | Not measured alone. Its test also passes without it. |
| Volleys grow up to eight times with each receipt | 5f3261a8 | Two or three receipts in place of three or four. No gain in time showed on starved cores. |
| Background work pauses for 2 s after a takeover | f36130e0 | 0 to 3 flushes began during a kill, against 4 to 15 |

The door's change came from one kill in which all regions were open after 1.05 s, and a probe's query waited 1.8 s behind newer ones.
Over the rig's 21 kills, blind time was 0.96 s at the median with changes on, and 0.94 s without.

All but the pause then took turns with the old build at full size, on 16 cores of a quiet machine with 20 to 37 minutes stored. Each had three runs of three kills.

| | Before | With five changes |
|---|---|---|
| Blind, s: median (range) | 2.18 (1.49 to 2.47) | 2.20 (1.65 to 2.76) |
| Busy cores, a minute after the start | 9.0, 9.3, 9.2 | 10.0, 9.9, 9.6 |
| Write p99, ms | 61, 75, 61 | 72, 77, 71 |
| Memory, GB | 28.9, 28.9, 29.5 | 29.7, 30.4, 31.2 |

So four were taken back. The door's change does nothing in calm, and we put the cost down to the heirs, though that was not measured apart.

Restarts were run only on the larger rig, with the machine three to six times overloaded. They were blind for 17.0 and 11.6 s without the changes, 11.1 s with the door's, and 8.4 s with all five.
Each is one run, so **whether ready heirs help in restarts is still open.** Each run began with two kills, which took 1.2 to 2.8 s without the changes, 1.9 and 2.1 s with the door's, and 1.2 and 1.5 s with all five.

**Our wrong guess** was that the rig's tail is the full size's. The rig's victim had usually just got its regions back, so its heirs were new. At full size on 32 cores, 95 to 100% of the regions were already open on an heir.

## Compiling later

Four storage nodes with only the quick compiler were restarted together under load four times, each with other flags in turn. The figures are a node's mean processor seconds, as compiler + the rest. Equal flags differed by up to a third, and one run by more.

| A method is compiled after about | By 12 s | By 24 s | By 55 s |
|---|---|---|---|
| **128 calls, as now** | 1.14 + 2.00 | 1.76 + 3.41 | 2.17 + 5.43 |
| 512 | 0.86 + 2.38 | 1.18 + 3.89 | 1.57 + 6.48 |
| 2,048 | 0.64 + 2.24 | 0.92 + 3.72 | 1.28 + 6.76 |
| 512, with less inlining and no replay of the training | 0.63 + 2.53 | 0.95 + 4.21 | 1.32 + 7.21 |

The interpreter takes back what the compiler saves, so the flags stay. The lower sums for 2,048 rest on that one run.

## What stands in the way

- **0.4 s pass before any lease is revoked** at full size, and the kernel takes 5 to 6 cores meanwhile. Linux [frees a killed process's memory before it closes its sockets](taking-over.md), which is the likely cause.
- **Orders take 0.2 to 0.4 s more.** The first volley must suit a link of 2 Mbit/s. If owners told their heirs the schemas, orders would be about a fifteenth of their size. That was not built.
- **Every survivor runs cold code at once.** During a kill on 32 cores, compilers take 3.5 to 4 cores, and storage loops wait for a core 3 to 6 times as long as they run.
