# A whole tenant within three plain passes

**Problem.** At one row a second, the power curve took 3.5 times one plain pass and the median by farm and minute 5.1 times, where the target is 3.
Beside a join with 15,000 assets, small queries' p99 was 85 to 144 ms.

## Changes

Each figure is from a single run, on six cores of a machine whose other cores were full. Repeats differed by a third and more.

| Change | Why | Its own gain |
|---|---|---|
| A worker remembers the partner and the group of each reading (`ReadingMemo`) | Computing a bin and searching for it were a third of the power curve, and a sensor has few readings. The memo steps aside while more than a third of the rows miss it. | That part fell to about a tenth of the profile. The benchmark's wind has 250 readings; finer sensors gain less. |
| A farm's values are charged once, so four times as many are kept | Large farms fell back to two scans | Median by farm and minute: 4.5 to 3.4 s of processor time, in 5 GB |
| A joined table's texts travel as one string (`LookupColumn`), and a test for a partner carries no values | The gateway's loop encoded each name for each lookup and node | That left the loop's profile. The p99 did not improve until nodes also ran without huge pages. |
| Packed steps are read four at a time | The largest part of a scan of freshly flushed rows | 1.9 to 1.0 ns a value; 5.0 to 1.3 under the quick compiler |
| Runs are decoded by adding up their changes | Each run's end was mispredicted | 2.9 to 1.5 ns a value. Under the quick compiler, noise hid any gain. |
| A scan reuses its arrays of doubles; samples are thinned without a branch | A storage node collected every 20 ms during a large scan | Not timed alone |
| A short rolling percentile visits every key of its frame | Its searches were mispredicted | Frames of 5 rows: 3.6 to 2.8 s. Of 60 rows: 8.5 to 6.6 s. |

## Result

`tallow bench tenant --step 1 --repeat 2 --beside 4` ran once, before the last change above. It had 54 million rows, four storage nodes and 12 GB in all. The client shared the nodes' six cores. Nothing was refused.

| Questions | Times the plain pass, which took 220 to 300 ms | Small p99 beside them, ms | Usual p99, ms |
|---|---|---|---|
| Four joins | 1.0, 1.4, 1.6, and 2.3 for the power curve | 12 to 27 | 3.4 to 11 |
| Five windows | 1.6 to 2.7 | 10 to 14 | 3.4 to 8.2 |
| Five medians | 1.1 to 2.4 | 12 to 16 | 2.8 to 3.5 |
| Weighted means, integrals and filled gaps | 0.4 to 1.3 | 15 to 26 | 2.6 to 3.8 |

**Small queries' p99 stayed within twice the usual beside only 2 of the 17 questions.** During a large scan, a storage node's collections often take 6 to 20 ms, which is about that p99.

At a row every 5 s the plain pass takes only 35 to 65 ms, so fixed costs count for more. A join, a rolling mean and a median then took 1.9 to 3.8 times as long, in five short runs.

Of 39 other spellings at one row a second, these four took more than three times the plain pass's processor time:

| Spelling | Times | Why |
|---|---|---|
| A rolling median of 60 rows | 6.3 | Each row visits its whole frame |
| A median by bin of wind | 4.4 | Two scans of two fields |
| A median by grid node and minute | 3.7 | Two scans, and small groups whose bounds are wide |
| A percentile of ramps | 3.5 | Two scans, each with the window |

## What did not help

| Tried | Outcome |
|---|---|
| A large scan rests after 5 ms in place of 25, or eight times as readily, or both | Small p99 was 15 to 24 ms, and once 155, against 15 to 28 as it is. Nothing could be told from the noise. |
| One comparison in place of two for a percentile's bounds | Four questions took 8 to 27% longer, in one run |

## Beside QuestDB

The first question about a field's last values took 29 to 32 ms, against QuestDB's 2.6, and later ones 2 to 4. Its profile is flat: it loads pages and builds an index, in code that has seldom run.
In TSBS's large iot queries, entropy decoding is a third of the time, and no other step more than a tenth. Neither gap was closed.

## At the reference load

One run of `tallow bench fleet --control-room 30` on 32 cores, with an hour stored. The host was noisy, and the farms of an earlier surge were still stored. **All five questions missed.**

| Question | p50, ms | p99, ms | Must |
|---|---|---|---|
| A farm's ramp rates by minute | 4.7 | 37 | 25 |
| A farm's power against its set-points | 10 | 45 | 25 |
| Each turbine's steepest ramp | 22 | 126 | 100 |
| The largest tenant's load by grid node | 123 | 245 | 150 |
| Its power by minute | 61 | 500 | 150 |

On that virtual machine, crowding read about 1 even with 24 idle cores. `LargeScanPacer` then makes a scan rest for four times as long as it works, which may explain the last two rows. That was not tested.
