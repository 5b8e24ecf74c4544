# Codecs: fixed entropy tables, newest value first

Times are from `EngineBenchmark` on a busy shared machine, with compared variants running at the same moment. Sizes are exact.

## Problem

VictoriaMetrics stores the peers' workload in 0.60 to 0.68 bytes a sample, and its entropy is about 0.45. At the reference load a
flush holds 25 samples for the average series, so a chunk can afford only a few bytes of overhead. A scan of one turbine must not
decode its neighbours.

## Entropy coding

| Option | Verdict |
|---|---|
| Zstandard over blocks of deltas | Not built: a block must span many series to pay, and then one turbine decodes them all |
| A Huffman or ANS table for each block | Not built: about 2 million cached blocks would each need a decoded table of some kilobytes |
| Packed bits only | Built, and kept for short chunks and flushes |
| tANS with a fixed family of distributions (4 shapes, 136 scales, 8 shares of zeros), named in two bytes | Chosen |

| Bytes a value | Packed only | With tANS |
|---|---|---|
| Marge, real | 0.879 | 0.664 |
| La Haute Borne, real | 2.15 | 1.87 |
| Peers-like walks, everything counted | 0.491 | 0.478 |
| Time for that: compaction, ns a sample | 9 | 19 |
| Time for that: sum over 3 million values, ms | 21 | 25 to 30 |

The surprise was the third row. The benchmark's steps take 27 values with equal chance, which five packed bits almost fit. On the
benchmark alone, entropy coding would not have been worth having; real data, with its spikes and stuck values, gains 13 to 24%.
Seeded tests hold even and bell-shaped walks within 0.2 bits of their entropy.

Entropy coding in flushes too (the design of fc64f10) doubled their cost, 36 against 18 ns a sample, and saved 0.001 bytes a
sample at 48 rows a chunk. So flushes pack, unless a sample of residuals is three bits narrower than the widest.

## Newest first

ANS decodes in the reverse order of encoding. Storing the newest value as the anchor turns that nuisance into a feature: `last()`
reads one number, and no block needs a stored last value. The price is that the *start* of a time range decodes from its
chunk's end; see [minute-summaries.md](minute-summaries.md).

## Chunk length

| Most rows a chunk | 128 | 256 | 1,024 | 4,096 |
|---|---|---|---|---|
| 1 Hz, bytes a sample | 0.741 | 0.705 | 0.681 | 0.675 |
| 1 Hz, µs for a series-hour from summaries | 6.2 | 6.6 | 10.1 | |
| Every 7 s, bytes a sample | | 0.512 | 0.478 | 0.479 |

Fast series get 256 rows, and others 1,024.

## Real doubles

The first version took 3.26 bytes a value on La Haute Borne. The guess had been that its `4.8499999` values are 32-bit floats
printed with 8 digits. Only 57% of the wind speeds fit that; the rest are plain decimals such as `2.14`, in the same column. An
exception may now say "the plain decimal of this integer" at almost no cost, which gave 1.87.

Floats printed with 15 digits first cost 9.1 bits where 4.8 were due. Scaling by 10^13 rounds the product, and rounding that again
often gave the wrong last digit. A fused multiply-add recovers what the product lost.

## The division

Turning decimals back into doubles needs a true division to be exact. In place in a `long[]` it took 1.5 ns a value, because JDK
25 does not vectorise a loop that ends in `doubleToRawLongBits`. Dividing into a `double[]` and then moving the bits takes 0.8.

## Under the quick compiler

Storage nodes with less than a core run only the JVM's quick compiler, which has no instruction for counting leading zeros. That
count was a fifth of a compaction. Tokens of small residuals and each token's coding step now come from tables (a7fc0f0).

| ns a sample, 300 series at 1 Hz, on a busy machine | Flush | Compaction |
|---|---|---|
| Quick compiler, before and after | 66-70, 47-55 | 98-103, 60-67 |
| Optimizing compiler, before and after | 21-31, 17-24 | 29-38, 24-28 |

Two running sums in the search for a distribution made no difference that could be told from the noise, and were not kept.
