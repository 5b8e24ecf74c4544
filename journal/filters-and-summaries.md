# Filters on decoded bits, and summaries of chunks

The figures come from a shared AMD EPYC virtual machine with a load average of 40 to 160. Processor times are good to about a fifth, and each is from one or two runs.
The data is the benchmark's year: 400 turbines, 21 million rows, widened floats.

## Problem

Four of a year's six analyses were slower than QuestDB or no faster. On four pinned cores a sum took 85 ms against 15, a filtered count 203 against 80, a power curve 369 against 291, and turbulence 174 against 175.
Profiles gave two causes. A comparison made a column of truths, a list of rows, a shorter copy of that list and a copy of each further field, all in new arrays. And a sum spent over 60% of its time decoding values that it only added up.

## Each change by itself

| Change | Query | Processor time before, ms | After |
|---|---|---|---|
| Comparisons mark rows in place, and fields are gathered once into reused arrays | Filtered count | 582 to 677 | 423 to 500 |
| | Turbulence | 670 to 705 | 424 to 548 |
| The same, with sums by row where groups change often, and no column of ones for `count(*)` | Power curve | 1,032 to 1,117 | 569 to 657 |
| Summaries of chunks | Sum | 205 to 217 | 25 |
| Spilling registers to the stack (`-XX:-UseFPUForSpilling`) | The entropy decoder alone, ns a value, best of three | 4.1 | 3.6 |
| | Filtered count | 419, 445 | 396, 392 |

**A comparison is an arc.** A double's bits, with the low 63 flipped if it is negative, order as the number does. On that circle the NaNs of both signs are neighbours, just past infinity, which is where SQL wants them. So all six operators, for doubles and integers, are one unsigned test of a distance, which the compiler vectorizes.
These tests run before the rest of a filter, since they cannot fail. A condition that would have failed on a row which they reject no longer does, as was already so for skipped stripes.

## Where summaries live

| Option | Verdict |
|---|---|
| In a cache, made by the first scan | No new format, but it helps only a repeated query, and not after a failover. Not built. |
| In a block of their own in each stripe | A sum would read a hundredth of the pages. But everything that lists an object's fields would have to know of it. Not built. |
| Before the chunk's values, in every chunk | About 16 bytes, where an hour's chunk takes 250. |
| **The same, only in chunks of 512 bytes or more** | Chosen. It adds 3% at most, and smaller chunks are the quicker ones to decode. |
| The sum of the stored integers | Exact, and shorter. But 73 stands for 7.300000190734863 in a widened float, so it is not the sum of the rows. |

A chunk without a summary gets one computed by the same code, so an answer is the same to the last bit whether they were stored or not. Against a scan by windows, sums can differ in their last bits, as they do after a compaction.
A chunk with a NaN, an infinity or a sum that overflows has none, and goes by windows. Integers have none either, since the engine does not know whether they are signed.

Counting rows by their headers had been blocked by any unflushed row of the series, because a memtable could not say where its rows begin. It now can.

## The decoder stays

The entropy decoder is now two thirds of a filtered count. These were tried in isolation, in ns a value, as the best and the median of many runs. All but the first need 0.4 to 0.6 more to turn residuals into values.

| Decoder | Best | Median |
|---|---|---|
| One state, as now | 3.7 | 4.7 |
| Four values for each read of the bits | 3.6 to 4.1 | |
| Two chunks at once, in one loop | 2.5 to 2.7 | |
| Two to four chunks in turns of four values | 3.2 | |
| A new format with two states; with four | 3.0; 2.6 | 4.0; 4.1 |

I took it to be waiting for its table, so that several streams would double its speed. They gain a fifth on a core that is alone, and nothing in the median run, probably because another thread shares the core. That did not pay for a format.
Packed bits take 1.0 to 1.4 ns. They would cost this wind and its deviation 20% and 11% more bytes, and real turbines' 41% in a prototype, so old data stays entropy-coded.
