# Making totals by minute after the answer

The figures come from an AMD EPYC virtual machine with a load average of over 100, and are good to about a third.

## Problem

The query that started a region's [totals by minute](minute-summaries.md) waited for them. For 6,000 series that took 110 to 200 ms, where reading its rows takes 30 to 40.
A prototype that put the work off by 250 ms cut that answer from 97-125 ms to 18-34. But it dropped a build while another ran, and let later queries wait.

## Options

| Option | Verdict |
|---|---|
| No query ever waits | After a blackout, every dashboard would scan rows until the build ends, and slow it down. That is how overload feeds itself. |
| Only the first query is spared | The second mostly comes during the build, and waits instead. |
| Queries read rows until they have spent what the build costs | Chosen. It is the rule for renting before buying, and at most doubles the work. |

The scan hands its node a **sequel**, which runs 10 ms after the answer, in its tenant's turns, and rests as a large scan does. It uses the scan's own snapshot. A new one would leave fewer minutes stale, but the plan was checked against the schema of the old one.
To the totals, a sequel is thus just a scan that was slow, which `MinuteTotalsTest` already covered. A node keeps at most 64, and they give way when writes need the rows that they hold.

## Each change by itself

`EngineBenchmark`, with 7 s between rows.

| Change | Measure | Before | After |
|---|---|---|---|
| The sequel | What the starting query waits for, 6,000 series. The two parts were timed apart. | The build: 107 to 123 ms | A scan of rows: 29 to 33 ms |
| Cut by farms, not by time | The build, 6,000 series | 107 ms | 71 |
| | 20,000 series | 897 ms | 223 |
| Touch a farm's states before a batch adds to them | Apply, with 20 fields asked for in a sixth of the hour, twice each | 9.5 and 9.0 ns a sample | 8.0 and 8.1 |
| Count the rows of farms without totals | A fleet's repeated query after reopening from a primer that lacked some farms | 32 to 51 ms | 0.2 to 0.3 |

**The build was quadratic.** It fitted its memory by taking a few minutes at a time, so it found each series and decoded its chunk once for each piece, and more series made more pieces.
Cutting by keys from the start would need each farm's size, and one farm can be most of a region. So the newest minutes are still cut by time, which shows those sizes. The build now costs two to three scans, where it cost four to nine.

**The last row was a trap that a benchmark showed by accident.** Slow series get totals only at a second query, which is known by the rows that the first has read. Those were counted only if no wanted farm had totals.
So after one farm's dashboard had started its own, the fleet's query read all other farms' rows for ever.

## What is left

`tallow bench peers --workload queries` showed little change in a fleet's first time: 58 ms to 66 as written, and 35 to 30 compacted, once each. Slow series start their totals only at a second query, so this one is a plain scan of 3 million values at about 10 ns each, with a flat profile.
The first query for last values, at 8 to 22 ms, was not worked on.
