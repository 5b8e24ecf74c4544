# Exact percentiles in two scans

**Problem.** A percentile ran on the storage nodes only where each group lay in one series. Each farm's median brought all 10.8 million rows of a large tenant to one gateway, which refused them after 3 s.

## Options

| Option | Verdict |
|---|---|
| Sort the rows on the gateway's disk | It works, and is the fallback. But every value travels, and one group still has to fit in memory. |
| Finish a farm on its owner, since its series are neighbours | Not built. Workers, cuts by time and split regions all part a farm, and it does nothing for groups by minute or by grid node. |
| Count each distinct value | Not built. It is small only for signals of low resolution. |
| Bound the percentile by the existing sketch | Not built. The sketch hashes every value, and its error is a share of the value, not of the rank. |
| Bound it by a random sample, then fetch what lies between the bounds | Chosen |

For a group of n values, the sample has between one and two times n^(2/3), and is drawn by skipping, so the first scan costs little more than decoding. A group of up to 256 values is settled by that scan.
The bounds lie about five standard deviations from the percentile's place in the sample. Values that equal a bound are only counted, because stopped turbines make half of all rows equal.

The second scan counts all values again, so its answer is exact by itself. If writes or bad luck have moved the percentile outside the bounds, they are widened and the group is asked for again.

## Result

One hour of 15,000 turbines, with 10.8 million rows on four storage nodes. All nodes shared two cores of a busy machine, with the quick compiler only. These are three tries in a row.

| Query | Processor time, s |
|---|---|
| One plain pass, `sum(power * power)` | 0.67, 0.37, 0.34 |
| Each farm's median | 0.97, 0.95, 0.84 |

Reading the rows twice is about 70% of that. The two aggregates themselves are under 10%.
