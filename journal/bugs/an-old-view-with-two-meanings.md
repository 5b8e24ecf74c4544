# An old view with two meanings

**Showed.** In `SELECT farm < 'i' AS "Farm" FROM fleet ORDER BY farm`, 0.3.0 sorted by the output and 0.4.0 by the column. A stored view does not say which release made it, and both readings use the same columns. The first rule that fitted won, so a view of 0.3.0 sorted otherwise.

**Fix.** No right answer can be known, so the view is refused if the rules that fit bind it to different queries. Comparing the resolved texts would have been simpler, but would refuse the common `SELECT farm AS "Farm" ... ORDER BY farm`, whose readings agree.

**Test.** `StoredViewsTest.anOlderViewWithTwoMeaningsIsRefused`.
