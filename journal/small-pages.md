# Small pages for a cluster's nodes

**Problem.** [Huge pages](jvm-flags.md#huge-pages) save about a tenth of the processor time, but they were [suspected of slow failovers](what-a-cold-node-costs.md#huge-pages-make-failovers-slow-on-these-machines).

Our virtual machines report free blocks of 2 MB to their host, which takes them away. Touching such a block again took 4 to 25 ms for each MB. Every huge page is such a block.
Small pages mostly come from fragments that were never reported, and took 0.6 to 1.0 ms for each MB. Once the fragments were used up they took 9 to 18 ms, so small pages avoid the cost only in part.

A storage node's young collections took 4 to 50 ms, and 66 to 230 ms whenever its heap grew by 1 to 3 MB.

Each column is one blackout at a quarter of the reference load on four cores, with an hour stored. The machine's host was busy, and the second run followed the first on a slightly later build.

| | Huge pages | Small pages |
|---|---|---|
| Clearing new pages in about the first 25 s, core-seconds | 14 | Under 1 |
| Stalls for which a gateway closed its connections | 12, of up to 5.6 s | 0 |
| Sound nodes failed over | 11 | 0 |
| 100 batches a second are acknowledged after | Over 120 s | 35 to 40 s |

**Decision.** A cluster's nodes use small pages, and pay the processor time. A lone server keeps huge pages, since nobody fails it over.

At full size on a quiet machine, one run with small pages took 7.9 cores and 41.5 GB. No run differed from it in the pages alone, so their cost and their gain there are not known.
A killed process with small pages probably takes longer to close its ports: see [heirs and killed hosts](heirs-that-fit.md).

## Marking cycles

After each of G1's marking cycles, the first call of every compiled method passes a slow barrier. That took 2 to 3% of a node's time, all of it just after a cycle.

| Cycles a minute, at a quarter of the reference load | Regions of 1 MB | Regions of 4 MB |
|---|---|---|
| A gateway | 7, all started by large buffers | 0.5 |
| A disk node | 9, all started by large buffers | 11, nearly all because its heap of 80 MB was half full |

Gateways and disk nodes now have regions of 4 MB, and no heap shrinks below 128 MB. The second change was not timed.
A storage node's heap also grew from 155 to 246 MB after slow pauses, and shrank to 125 MB a moment later. `GCTimeRatio=1` is meant to stop that, and was not timed alone.

## Memory

The target of 33 GB is **missed**. A storage node has 426 MB resident, of which 278 are heap. About 74 MB are files that all nodes share, which the benchmark counts for each.
