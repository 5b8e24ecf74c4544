# Skipping stripes, and what TSBS found

**Problem.** Tallow's own benchmark names the first tag in every small query, and its tables are declared. TSBS does neither. Its loader stopped at a 405, its tables were
placed by `arch`, which has two values, a host's query stepped over every series, and the iot queries were refused.

## TSBS in the benchmark

| Option | Verdict |
|---|---|
| Run TSBS's own programs | They need Go and some thirty modules, check no answer, and write nothing while they query. Used once, to try the loader. |
| Generate the same tables from the benchmark's walks | Chosen. Any value can be looked up, so each answer is worked out and checked, with writes between the queries. |

## A filter on any tag

| Option | Verdict |
|---|---|
| An inverted index for each region, stored | Finds the keys at once, but is one more thing to merge, split, expire and load at a failover. Not built. |
| The same in memory, made by the first scan | The first query, and the first after each flush, still reads all tags. Not built for objects; memtables have it. |
| A Bloom filter in each stripe's index entry | Chosen. Twelve bits for each distinct tag value, no state, and the pages of other stripes are never read. It still asks every region, and tests each stripe. |

The bounds of blocks ride in the same entry. A stripe outside the range cannot simply be dropped: it may hold the later version of a matching value. So it goes
only if no source that may match shares its keys and times. Bounds for each chunk would prune a random walk, which those of 128 series hardly do, but cost
bytes in every chunk. A filtered scan takes one chunk at a time instead, and decodes the other fields only where a row matched.

**The first tag.** One value in the first write proves nothing, since a farm's collector sends only its farm. So the alphabetically first tag is passed over only if that write shows
a few values of it and many of another. Hosts that each send their own rows still get `arch`, and rely on [splits](splitting-regions.md).

## What the profiles showed

One process, 4,000 hosts or 1,000 trucks, single runs on a busy machine. [Performance](figures-of-the-third-release.md#tsbs) has the figures that count.

| Query | Before, ms | After | Cause |
|---|---|---|---|
| lastpoint | 65-109 | 8 | Slices that were cut by time, or had under 200 series, never entered the index of last values |
| high-cpu-1 | 3.0 | 1.3 | All ten fields were decoded for windows with no match |
| high-cpu-all | 1,850 | 1,040-1,300 | The same; each tag was repeated for all rows before the filter, and encoded again for each row |
| double-groupby-all | 535-780 | 435-540 | Half is entropy decoding. Four small steps now share one read of the bits. |
| avg-vs-projected-fuel-consumption | 1,130 | 270 | Eight million rows went to the join, since one average read the table of trucks |
| long-daily-sessions | 92 | 46 | The fleet's names did not reach the scan |
| daily-activity | 290-440 | 210 | A second bucket among the keys took the general path, though a day follows from its ten minutes |

**Wrong guesses.**

- That lastpoint was slow because of its 21 aggregates. It was fast once compaction had run, which pointed at the slices.
- That the entropy decoder would double in speed with fewer instructions. Each table look-up still waits for the one before.
- A warm-up of each query just before its timing left the first kinds to be timed beside the compiler. All kinds now run once before any is timed.
