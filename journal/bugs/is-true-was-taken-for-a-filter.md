# IS TRUE was taken for a FILTER

**Found by** a model-run outside test of [the fix before](a-filter-kept-stale-markers.md).

**Showed.** `CASE WHEN active IS TRUE AND value > 0 THEN value END` bridged stale markers, and gave 60 minutes for 20. `FILTER (WHERE value IN (SELECT ...))` kept them, and gave 20 for 60.

**Cause.** The binder marked a `FILTER` with `coalesce(x, false)`, which a statement can write too. It also looked for the marker's column before the subqueries were joined.

**Fix.** The mark is a label that no statement can write, and a condition with a subquery always gets it. A rollup stores its aggregates without the label, so they keep their form.

**Tests.** `ComputedMarkersTest.anExpressionKeepsTheMarkersThatItLeavesNull` and `aFilterKeepsTheMarkersThatWhereWouldKeep`.
