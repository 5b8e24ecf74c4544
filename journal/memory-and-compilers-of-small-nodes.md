# Memory and compilers of small storage nodes

**Problem.** The reference load took 42 GB and 8.4 cores, where it must take 33 and 7. Its 80 storage nodes have most of both.

The rig was three storage nodes with their share of that load, an hour stored, one copy and heaps of 598 MB. The variants of a table ran side by side, once, on a busy machine.
They were measured from 30 to 130 s after loading. Processor times are thousandths of a core, for the three nodes together.

## Where the memory goes

| MB | A node with few rows | One with many |
|---|---|---|
| Live objects, four fifths of them byte arrays: cached pages, heirs' copies and memtables | About 125 | About 220 |
| Garbage, the young generation and free heap | 160 | 210 |
| Outside the heap: code, classes, the collector's tables and socket buffers | 120 | 130 |

With the start-up cache, about 50 MB of a storage node's resident set, and 75 of another node's, are files that all nodes share. The benchmark adds up resident sets, so it counts about 5 GB more than the machine gives.

By these figures, live objects and what lies outside the heaps take about 23 GB on 80 nodes, and the other roles take 7. So 33 GB leaves only 40 MB a node for garbage and free heap.
Meeting it needs fewer, larger nodes, or less in memory, such as heirs without copies of pages. Neither was tried.

G1 frees old garbage in eight steps, each during a young collection, and a node has one of those every 6 to 20 s. A smaller young generation makes them come sooner.

| | Resident, GB | Collector | Whole nodes |
|---|---|---|---|
| A young generation of 49 MB | 1.70 | 6 | 179 |
| **24 MB** | 1.38 | 12 | 187 |
| 24 MB, with 8 to 20% kept free and four steps | 1.30 | 18 | 206 |

An earlier run gave 1.41 GB for 49 MB, and 1.28 for 20 MB with 5 to 15% kept free. So the gain is a tenth to a fifth. Keeping less free was not taken, since it costs more than it gives, and memory that is given back is dear to touch again on some virtual machines.

## Compilers

[An earlier try](pauses-and-idle-work.md) of the optimizing compiler for a few methods left all others in slow, profiling code. This time they were given up after 100 calls, and compiled again without profiling.

| | Loading, core-seconds: workers; loops; compilers | Afterwards: workers; loops; compilers |
|---|---|---|
| **The quick compiler alone** | 37; 29; 5 | 119; 124; 4 |
| The optimizer for codecs, memtables and accumulators | 26; 40; 14 | 93; 138; 14 |
| The quick compiler, inlining methods of twice the size | 36; 29; 8 | 100; 118; 5 |

A fourth cluster with the first row's compiler had 97 for its workers, so their differences afterwards are noise. The optimizer gains on the workers what it loses on the loops and in compiling.
More inlining made `EngineBenchmark`'s flushes 6 to 13% quicker, but doubled the compiling there, which is what a restart under load suffers from. The flags stay.

`EngineBenchmark` is repeatable to a few percent on a crowded machine if all variants share one core at the same time. On separate cores they differed by 30% by chance.

| Change for the quick compiler | Compaction, ns a sample | Flush |
|---|---|---|
| **Convert and divide in separate loops, when decoding decimals** | 95 to 78; 135 to 125 | No change |
| Avoid the conversion when encoding, and when reading cells | No change that we could tell | No change |

## Raft entries for flushes

We had written that [flushes already share their Raft entries](a-loop-for-the-journal.md). They did not: each asked for one before it began, and one for its manifest.
Routine flushes and compactions now let both wait up to 100 ms. In the simulator, 90 s with 797 flushes on eight nodes took 348 entries, against 548.
We had expected 1,600 before, but nodes flush on the same ticks, so many shared an entry by chance. Two runs of real clusters with few flushes gave the voters 2 and 5% less time, which is within the noise.

Flushes that share files are still not built, nor is a shorter path in `storage.write`. Its checks are 1.8% of a storage node's time, sending to the replicas 1.7%, and applying rows 2.2%.

## Idle

The reference cluster with 6,000 empty regions ran once on twelve cores of a machine whose load average was near 200. It took 1.09 cores in its second minute and 0.95 in its third, where it must take 0.8.
Of the 0.95, storage nodes had 0.53, voters 0.29, disk nodes 0.08 and gateways 0.05. A storage node's loop wakes 23 times a second, and its pulse 10.
Probes, the pulse and the checks of an unused log were left at their rates, since those decide how soon a fault is found.
