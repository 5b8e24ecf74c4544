# Small pages for a cluster's nodes

**Problem.** [Huge pages](jvm-flags.md#huge-pages) save about a tenth of the processor time, but they were [suspected of slow failovers](what-a-cold-node-costs.md#huge-pages-make-failovers-slow-on-these-machines).

Our virtual machines report free blocks of 2 MB to their host, which takes them away. Touching such a block again took 4 to 25 ms for each MB. Every huge page is such a block.
Small pages mostly come from fragments that were never reported, and took 0.6 to 1.0 ms for each MB. Once the fragments were used up they took 9 to 18 ms, so small pages avoid the cost only in part.

A storage node's young collections took 4 to 50 ms, and 66 to 230 ms whenever its heap grew by 1 to 3 MB.

Each column is one blackout at a quarter of the reference load on four cores, with an hour stored. The machine's host was busy.

| | Huge pages | Small pages |
|---|---|---|
| Clearing new pages in about the first 25 s, core-seconds | 14 | Under 1 |
| Stalls for which a gateway closed its connections | 12, of up to 5.6 s | 0 |
| Sound nodes failed over | 11 | 0 |
| 100 batches a second are acknowledged after | Over 120 s | 35 to 40 s |

**Decision.** A cluster's nodes use small pages, and pay the processor time. A lone server keeps huge pages, since nobody fails it over.
