# The third run on 200 hosts

This run was at commit `d57914ea`. It ran for 33 minutes at 5 million samples/s and 3,750 schema changes a minute, through eight faults and a blackout. None of its 5,624,709 answers was
wrong, and no acknowledged write was lost. Three sound nodes were failed over, and the blackout took over twice as long as it should. The targets below are those of its day.

## Method

| | |
|---|---|
| Hosts | 200 virtual machines in ten labelled [racks](../docs/guides/deployment.md#racks) of 20, with 4 GB a core, round trips of 2 ms or more, and no TLS |
| Nodes | Each host has a storage node and a disk node. 187 have one core. Of the 13 with four cores, three add a coordinator, and ten, one a rack, add two gateways. |
| Load | The [reference load](../docs/internals/benchmarks.md#many-hosts): 90 tenants, 35 million series, 15,001 regions and 2,500 queries/s. Six generators on 4-core machines of their own each use all gateways. |
| Course | Five minutes of history are loaded. Then come 5 minutes of warm-up, 12 without faults, 16 with probes and faults, and a check of every farm's whole history. |

```sh
tallow bench fleet --url GATEWAYS --scale 2.5 --changes 1500 --stored 300 --shard 0/6 \
    --start-at UNIXTIME --duration 720 --outside-faults 960 --out 0.json
tallow bench report *.json --faults faults.txt
```

The hosts' traffic goes through tunnels that use their own cores, and their speeds differ by up to a factor of two. They also share their processors.
Without faults, the median host lost 0.6% of its time to other machines, and the worst 12%.

## Against the targets

| | Must | Goal | Measured | |
|---|---|---|---|---|
| Blind time when a host loses power, stalls, is slow or is partly cut off | 2 s | 1 s | 1.0 to 1.8 s | Met |
| When the leader's host loses power; stalls | 2 s | 1 s | 1.5 s; 1.2 s | Met |
| When a rack falls silent | 3 s | 1.5 s | 2.4 and 1.7 s | Met |
| Schema change, p99 without faults | 500 ms | 100 ms | 184 ms | Met |
| The leader's loop, without faults | 40% | 15% | 39.6%, rising from 37 to 41; up to 51% with probes and faults | **At the limit**, with a fifth of the hosts |
| All the leader's cores | 4 | 2 | 1.0 | Met |
| Needless failovers | 0 | 0 | 3, two of them on a host that was losing processor time | **Missed** |
| Regions moved in ten minutes without faults | 1% | 0 | 0.09% | Met |
| Disks that hold one node's regions | 24 | | 23, but 32 two minutes after the blackout | **Missed** after the blackout |
| Nodes that hold one tenant | 64 | | 60 | Met |
| After a blackout, from the restart until calm (the target at peak) | 30 s | 15 s | Caught up after 73 s, and not calm when the run ended, at 128 s | **Missed** |
| Processor time a sample and each p99, from 80 hosts to 1,000 | +20%; twice | No growth | | Not measured |

Placement was read every two minutes.

## Without faults

| Latency in ms | p50 | p99 | p99.9 |
|---|---|---|---|
| Write | 13 | 52 | 91 |
| Query of a farm | 9.3 | 33 | 69 |
| Query of the largest tenant | 30 | 143 | 307 |
| Schema change | 54 | 184 | 268 |

The nodes used 29.6 cores, or 5.9 µs a sample.

## Faults

Each was made once, and the rack's twice. Every tenant is probed once a second, so a [blind time](../docs/internals/benchmarks.md#blind-time) may include up to 1 s of waiting for the next probe.

| Fault | Blind time, s | p99 of all requests in the next 30 s, ms | Failovers |
|---|---|---|---|
| A one-core host is cut from all others, and then loses power | 1.24 | 90 | 1 |
| One stalls for 20 s | 1.08 | 72 | 1 |
| One sends everything 300 ms late for 25 s | 1.81 | 199 | 0 |
| One is cut off from 85 hosts, with half of the gateways and no coordinator, for 25 s | 1.04 | 96 | 0 |
| A rack, with two gateways and no coordinator, stalls for 25 s | 2.44; 1.74 | 449; 358 | 20 each |
| The leader's host loses power | 1.46 | 104 | 1 |
| The next leader's host stalls for 20 s | 1.19 | 93 | 1 |
| All 200 hosts lose power, and start again after 4 s | 64.7 | 54,000 | 200 |

Until the blackout, clients retried 816 times. They gave up 209 queries after 5 s: 193 when the rack stalled, and 16 as the load began.

## The misses

- **A host that lost processor time** was failed over twice, 2.5 minutes apart. Other machines took about 30% of its time then, and it was silent for 0.5 and 0.6 s.
- **A long collection.** Another storage node was silent for 0.7 s, early in a young collection of 1.1 GB that took 1.8 s on its one core. No thread waited for memory, then or at any
  time in the run, and why the node was silent is not known. Of 62 young collections between the warm-up and the blackout, 11 took over a second.
- **The blackout.** From the restart, a leader was elected after 8 s and the last storage node asked for its lease after 30 s. The first tenant passed a probe after 22 s,
  half of them after 41 s, and all after 62 s. Meanwhile the gateways refused about 5,000 requests a second, and dashboards gave up 91,000 queries.
- **The slow host's** disk node was called slow after 3 s, but its storage node only after 16 s.

The leader's loop was 52 to 57% busy after the blackout.
