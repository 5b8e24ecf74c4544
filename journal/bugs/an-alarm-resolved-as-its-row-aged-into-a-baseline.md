# An alarm resolved as its row aged into a baseline

**Found** by an outside test. An alert compared the present value with a baseline that ended before `now()`. One hot row came and no other, and the alarm resolved without its hold (S31).

**Cause.** The second look moved the baseline's end over the hot row. A scan beyond an end kept it only if the end was over a minute old, and a table without a time kept none. [Finding ends by trial](../when-an-alarm-ends.md#finding-a-windows-end) had brought three of the test's four forms within reach of that.

**Fix.** An end moves over a time before the earlier `now()` only if the query read nothing of that time. So every scan counts, and a table without a time counts as the present.

**The same mistake elsewhere.** The second look replaced a test by the stretch that the trial had found. The trial misses a narrow stretch, such as this hour of last year, and losing those rows refuted the alarm. The test now stays, and only times after its end are added.

**Cost, still open.** A window that ends a few seconds early for late rows is taken for a baseline if the query also reads a list of assets. Cool rows then end its alarm five minutes late. The two queries have the same scans and the same ends.

| Option | Why not |
|---|---|
| Keep only ends that are over a minute old | That was the bug. |
| Admit only rows that are dated after the earlier `now()` | Not built. A hot row from a collector whose clock is ahead would still age into the baseline. |
| Admit only rows that were written since | Not built. Stored rows do not say when they were written. |

**Test.** `HeldAlarmsTest.aRecentBaselineKeepsItsEnd`, `aBaselineForATableWithoutATimeKeepsItsEnd` and `aSecondLookLeavesOutNoRowThatPassed`.
