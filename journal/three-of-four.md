# Logs on three of four disks

A write counted on two of three disks. Two such quorums share one host, which may have an old disk, so a seal with a restarted replica needed all three.
After a blackout with one of six hosts down, half of the regions waited for it. Two hosts that died together could lose acknowledged writes.

## Options

All three are settings of `--log-quorum`.

| | 2/3 | 3/3 | 3/4 |
|---|---|---|---|
| Seals with one replica absent and another rolled back | No | Yes | Yes |
| A write can do without its slowest replica | Yes | No | Yes |
| At a tenth of the reference load: write p50 and p99, ms | 6.4; 22 | 7.6; 31 | 8.2; 28 |
| The same with one slow disk | 7.5; 89 | 13; 975 | 7.2; 101 |
| Disk nodes' busy cores | 0.51 | 0.66 | 0.61 |
| At three tenths: write p50 and p99, ms | 33; 350 | 13; 123 | 18; 156 |
| The same with one slow disk | 17; 246 | 143; 1,073 | 35; 365 |
| Disk nodes' busy cores | 1.68 | 1.66 | 2.11 |

These are single runs of `tallow bench fleet --fault slow-disk:disk`, on 9 cores of a heavily loaded machine, within a minute of the start.
The larger load's steady latencies are mostly noise: the cheapest rule came out slowest. A prototype saw a p50 of 6 to 7.5 ms with 2/3, and of 9 to 10 ms with 3/4.
In the simulator, a lone write takes 4.0 calls with 3/4, which is one more than before.

3/4 is the default. It costs the disk nodes about a quarter more, and it is the only rule that both survives a second failure and rides out a slow disk.

## Queries still ask two replicas

A seal fences three of four, so any two replicas show a query that there has been none. The other choice was to ask three, and let two unrestarted replicas
seal. That would cost every query a third call, and gain only when a writer fails together with two of its replicas. Replicas are kept off the writer's host instead.
In a prototype, that alone cut the pairs of dead hosts that blocked regions from 5 of 9 to 0 of 10.

## A wrong guess

The first version sealed on any three answers. But the runbook for two destroyed hosts starts both again on empty folders. Those two and a replica that lagged
are three answers, and the seal then dropped entries that only the fourth had. A replica without entries cannot be told from that of an idle log, so a disk node now
records its boot ids. Two answers from folders that never ran the segment's boot make the seal wait for all four.
