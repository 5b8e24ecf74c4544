# Large and slow statements froze the console

**Found** by a model-run outside test of the console, in Chromium. A result of 500,000 rows with 24 lines froze the page for 20 s. Six slow statements in six editor tabs
hung every view, and the banner blamed a healthy gateway.

**Cause.** Each line parsed and sorted the times again, and the chart got all 12 million cells. A browser opens six connections to one address, and the statements had them all.

**Fix.** Times are parsed once. Lines share 100,000 points, a longer one keeps its highs, lows and longer gaps, and dense lines are not dashed. A fifth
statement is refused with the reason, and a time-out no longer names the gateway.

**Test.** `ConsoleEditorTest.aLargeChartIsThinnedAndKeepsItsPeaksAndOutages` and `statementsLeaveTheViewsSomeOfTheBrowsersConnections`. They count work, not time.

**A wrong guess.** I took `linesOf` for the whole cause, but with it mended the page still stood for 10 s, over half of that in a task after the script's, which is when the chart is painted.
These are the sums of the page's long tasks, from one run each on a busy machine:

| Result | Before | `linesOf` alone | With thinning and no dashes |
|---|---|---|---|
| 500,000 rows of 24 series | 11.4 s | 9.7 s | 3.1 s |
| 230,000 rows of 24 columns | 18.5 s | 11.4 s | 4.3 s |

**Cost.** Zooming into a thinned line shows no more points. The limit of four is for one page, so two windows on one gateway can still use up the connections.
