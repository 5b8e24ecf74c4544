# Windows and a farm's percentiles on their owners

**Problem.** Over an hour of 15,000 turbines, a rolling mean passed the 60 s limit, because only `lag` and `lead` ran on storage nodes.
Each farm's median by minute took 15 times one plain pass, and the power curve 4 times. The target is 3.

## Decisions

| Work | Chosen | Considered and not built |
|---|---|---|
| Windows | The gateway's code moved to `model`, and a scan takes any stack of windows, filters, groups and first rows within a series | A special step for frames, as there was for `lag`. It would have left stacked windows on the gateway. |
| A history that an owner cannot hold | The gateway does the same steps over paged rows, and sorts them on disk | A second plan kept beside each scan, which templates would have had to refilter too |
| Percentiles within a farm | The worker that reads all of a farm's keys settles its groups. Workers' shares end where farms do. Other farms take [two scans](percentiles-in-two-scans.md), of which the second reads only those farms. | Merging whole lists on the node, which holds every value until the scan ends |
| A join on ranges | A lookup by the start, if no two ranges overlap | |

## Each change's gain

All runs had four storage nodes and 5 GB in all. They are single runs of `tallow bench tenant` on a crowded machine, where repeats differed by a third and more.
The figures are processor time as a multiple of the plain pass. The first three columns have a row every 5 s and the quick compiler; the first two ran on two cores, and the others on eight.
The third has the least of three tries of nearly the same statements.

| Question | Before | Steps on owners, settled farms, arithmetic in one array | One search for a join, reused buffers, fewer passes | That at one row a second, both compilers |
|---|---|---|---|---|
| Over the set-point | 2.1 | 2.5 | 1.8 | 1.8 |
| The power curve | 4.0 | 4.6 | 2.9 | **3.2** |
| Energy by `lag` | 2.7 | 2.9 | 1.6 | 1.9 |
| A rolling mean | Not run | 4.0 | 2.1 | 1.8 |
| `lag`, joined to assets | Timed out | 3.8 | 2.0 | 1.6 |
| Median by farm | 1.9 | 1.4 | | 2.0 |
| Median by farm and minute | 15 | 1.8 | 1.6 | **3.2** |

The changes within one column were not timed apart. At one row a second nothing was refused for memory, and 15 of the 17 questions took under 3 times the plain pass's elapsed time.
**The power curve took 3.5 times, and the median by farm and minute 5.1.** An earlier try at that size ended with a 503 while the machine was starved.

A worker may keep only a twelfth of its share of a scan's memory for one farm, so at that rate large farms probably fall back to two scans. Counting those values once, and not three times, would allow four times as many.

Other spellings that missed, at a row every 5 s: a rolling median 5.0, a median by bin of wind 7.7, a median by grid node 3.6, the same by minute 17, a percentile of ramps 3.7, means by bin of the curve 3.4, and an integral by grid node and minute 3.2.
Groups by a number and rolling medians were given shorter loops afterwards, and were not timed again.

**Wrong guess.** Copying each series in one piece was expected to bring `lag` under the target by itself. The second column shows no gain. The profile was flat, with about a tenth of a plain pass for each loop over the rows and each new array.

## Two faults found on the way

- `EXISTS` with a key and a further condition tried only one of the small table's rows with that key, and so gave wrong answers. No release had that code.
- The search for repeated names compared only their number before and after a scan. A `DELETE` and a write in between could cancel out.

## TSBS

One noisy run with 1,000 hosts put four iot queries that read the whole history at 0.4 to 0.6 of QuestDB's speed, and `double-groupby-5` and `single-last-loc` at 0.7.
Entropy decoding is 40 to 60% of the large ones. In `avg-load`, half of the time goes to decoding times and row numbers with a few gaps.
Zeros that take no bits are now decoded several at a time, and one repeated key no longer makes a scan hash all groups, which was 11% of two queries. **Neither gain was timed.**
A cache of decoded chunks might halve those queries. It was not built, since it would not help a first query and takes memory that small nodes lack.
