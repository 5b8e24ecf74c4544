# The luck in simulated peak runs

**Problem.** `PeakTest`'s hardest seeds pass by luck. We gave each of the seven three different runs, by drawing up to two more random numbers. All passed, but the worst took 85, 85, 93 and 98% of their limits.
Of 84 new seeds of hard kinds, one failed: 382118. **This is not fixed.**

## Why runs of one seed differ so much

The test sets the speed of its cores from three seconds of random load, before any flush is due. Flushes then add up to 6 points of use. A run that is labelled 70% can so use 80% once it is calm.
From about 84%, the burst of writes in each second takes over 400 ms a few times a minute, with or without a fault. Fifteen calm seconds in a row are then a matter of chance. The test was left as it is.

## A wrong guess

Starting flushes in the middle of each second seemed to cut the p99 from 272 to 193 ms. But any change to the first seconds also changes the speed that the test picks. With the speed fixed, nothing gained.
Each cell is the mean of six runs of 40 s without a fault.

| p99 and p99.9, ms | Collectors spread out, 85% busy | Bunched by a surge, 78% busy |
|---|---|---|
| No change | 271; 357 | 310; 407 |
| Flushes start in the middle of the second | 267; 380 | 294; 396 |
| They start where the node has lately had the fewest writes | 274; 389 | 278; 359 |
| Scans of several regions never run on the loop | 318; 534 | 338; 447 |
| Wide queries wait up to 150 ms for a burst of writes | 302; 478 | 321; 444 |
| No pings to peers that answer late | 302; 433 | 307; 400 |

## Recovery

These changes leave the first seconds alone. The figures are the time until calm in percent of the limit, the mean and the worst of 12 hard runs.

| | |
|---|---|
| No change | 69; 93 |
| 8 places for queries while lines are behind, each kept for up to 3 s | 62; 95 |
| 16 such places, and regions return only from a node with twice as many | 61; 84 |
| 8 for queries and 16 for writes | 63; 88 |

Relieving a saturated node by half as much gave 55 against 54, on 18 rolling restarts. None of these was kept.

## New seeds

Of 722 seeds between 500000 and 501999, run on a build just before 0ec6a328, **2 failed**. Among them are 501321, a rolling restart at 79%, and 501858, a blackout at 70%. Both had caught up.

## Cancellations, and the fixes for replays

Simulated storage nodes never heard that a call was cancelled, since `DistortingNetwork` did not pass that on. It does now. Cancelled scans are 6% of the scans' time in blackouts and rolling restarts, so they were not the luck.

| Seeds 900000 to 900359 | Failed | Calm after over 60 s | Rolling restart on own cores, mean s | Blackout on own cores |
|---|---|---|---|---|
| Before | 0 | 2 | 42 | 40 |
| With that, and the [fixes for failovers in a row](bugs/failovers-in-a-row-grew-slower.md) | 1 | 5 | 41 | 45 |

Those fixes gain nothing here, where a node has 15 regions with short tails. We read two of the slow runs. Seed 900027 had caught up 20 s before its lasting calm, and then lost the calm whenever some 20 rows of one second's burst were late.
In 900264, which failed, wide queries gave way to live requests for 74 s. The balancer then ended the calm by moving a region that went back to its home a second later.

So the luck is that a run at about 83% loses its calm every 10 to 20 s by itself, and needs 15 s in a row. `PeakTest.calmsDownWithinAMinuteHoweverBusyItIs` is expected to fail.
