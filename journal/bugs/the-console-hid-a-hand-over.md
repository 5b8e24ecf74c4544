# The console hid a hand-over

**Found** by a model-run outside test, in Chromium. After `archive hand-over` the header said "All serving", and the editor called a refused insert's outcome unknown.

**Cause.** No system table told of a hand-over, and the editor takes every 503 for an unknown outcome.

**Fix.** `system.archive` has the column `hand_over`, which tenants see too. The header shows it. A change that is sent after the hand-over is complete counts as refused; one that meets its start may be stored in part, and stays unknown.

**Not chosen.** Another state for the regions: `tallow cluster roll` waits for them to be open.

**Test.** `ConsoleArchiveTest`, which also shows a gap in the browser.
