# One budget for background work

**Problem.** Seven users each measured the cores for themselves, and rested by one of four formulas. None knew of the others, and two rules between them had no floor:

- Compaction started only beside no flush, and each round started the due flushes first. In a simulated run with 200 written tables, the three nodes that had them committed about ten flushes a second, and not one compaction in 35 s.
  A model-run outside test found it with 600 tables: another tenant's view stayed empty, and its delete freed nothing.
- A large scan rested by the loop's wait for a core, which its own workers cause. In a prototype's runs, fifty one-row writes a second slowed a count from 170 ms to 390-445. Without rests it took 169, and the writes' p50 rose from 2.2 to 4.7 ms.

## A node's budget

Each kind rests for a multiple of its last step: a constant of its kind, times the square of the crowding, divided by its portion. The kinds that want time have portions by their priorities. Each has a floor and a longest rest.
The constants make a kind that is alone rest about as it did before.

| Option | Verdict |
|---|---|
| Start the compactor before the flushes | Not built. A node whose flushes overlap would still never compact. |
| Strict priorities, in which a kind gets what the higher ones leave | Not built. At its peak a small node's flushes would leave nothing, so all other kinds would live on their floors. |
| **Portions by priority, and compactions beside flushes** | Chosen. Flushes could always start beside a compaction. |
| The same with twice the rests for flushes, and five times the least cost of a compaction | No better in 150 blackouts: 37.2 s against 37.3, and 2 failed against 1. |

The freeing of expired rows first rested like any compaction. It goes in small steps, and on a crowded machine a table fell only from 68 to 43 MB in 90 s. As a kind of its own it was below half in that time.

## Recovery

These are `PeakTest`'s seconds until calm on new seeds: the mean and the worst. The second build has the node's budget alone, with the second measure for scans below.

| | Runs | Before | After |
|---|---|---|---|
| All faults, seeds 7300000 to 7300539 | 540 | 16.8; 66 | 16.5; 84 |
| Of those, blackouts | 60 | 40.3; 66 | 40.0; 84 |
| Of those, rolling restarts | 60 | 31.4; 66 | 30.4; 77 |
| Blackouts, seeds 7400000 to 7401349 | 150 | 39.4; 111 | 37.3; 89 |
| Runs that failed | 690 | 2 | 2 |
| Other runs over 60 s | 690 | 9 | 11 |

In the first set 7 runs took over 60 s, against 2 before, which we took for a worse tail. In the second it was 4 against 7.
A later build had both budgets and other changes besides. On seeds 7200000 to 7200179 it took 17.2 s against the 18.1 of 0.5.1, and failed once against never. Recovery was not timed on real processes.

## What a large scan takes for load

One process had four cores, and counted 20 million rows through a filter. Alone that took 82 to 96 ms. Each figure is one run with little or no other work on those cores.

| Its rests follow | Beside 50 writes a second, ms | Those writes' p50; p99 | With four busy loops too |
|---|---|---|---|
| The loop's wait, as in 0.5.1 | 300, 278 | 2.5, 2.3; 12, 8 | 709, 696 |
| The wait of its workers | 163, 130 | 2.6, 2.2; 14, 10 | 629, 650 |
| **The share of the cores that all but the workers use** | 85, 87 | 3.1, 2.9; 18, 18 | 612, 690 |

We expected one worker a core to wait for nothing on an idle host. They waited for 0.45 s in each second that they ran, and used only 3.3 cores, probably because each turn is handed to another thread. Keeping a scan's turns on one thread is untried.
The price is the writes' p99. A tenant's scan still counts its parts on the host's other nodes as load, and that layout was not timed again.

## The leader's budget

The queue of moves that can wait had limits of its own, and it and the budget each held the other. `MoveBudget` now has all the limits with their old values, and gives each kind a floor of two places. Nothing had been seen to starve there.
