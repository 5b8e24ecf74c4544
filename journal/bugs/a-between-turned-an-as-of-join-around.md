# A BETWEEN turned an as-of join around

**Found by** a model-run outside test of [the fix before](other-filters-decided-an-as-of-join.md). Release 0.6.0 was right.

**Showed.** `p.time >= a.repaired AND p.time BETWEEN '2026-01-01' AND '2026-02-01'` gave the last row in place of the first.

**Cause.** The end of a `BETWEEN` had been allowed to decide, and any `BETWEEN` on the column counted.

| Option | Verdict |
|---|---|
| Count only the `BETWEEN` that holds the start | `BETWEEN since AND now()` would still differ from its two comparisons, and from the answer that 0.6.0 documented. |
| **A `BETWEEN` is its two comparisons** | Chosen. It deletes the code that told them apart. |

**Tests.** `AsOfBoundsTest.theNearestRowIsFound`. Its two ranges from `since` to a constant expect the earliest row now.
