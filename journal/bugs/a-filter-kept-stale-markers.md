# A FILTER kept the stale markers that it drops

**Found by** a model-run outside test of [the fix before](markers-lost-behind-a-subquery.md). Release 0.6.0 was right.

**Showed.** `FILTER (WHERE value IS NOT NULL)` gave 20 minutes, where the same condition in `WHERE` gave 60.

**Cause.** `FILTER` is bound as a `CASE`, and a `CASE` computes a marker from a marker.

**Fix.** The binder records the difference in the condition: each part that may read a marker becomes `coalesce(part, false)`. A marker then counts only if it passes. Other tables' plans do not change, unless a shared `WITH` query hides its tables.
Taking every `CASE` without `ELSE` for a filter was rejected, since `CASE WHEN value > 0 THEN 1 END` would lose its markers.

**Test.** `ComputedMarkersTest.aFilterKeepsTheMarkersThatWhereWouldKeep`.
