# Other filters decided an as-of join

**Found** by an outside test. Release 0.6.0 gives the same rows. A filter that every row passes turned the newest row into the oldest.

**Cause.** `NearestBound.constantEnd` gives up at a bound on any column, and looks only at constants that are written earlier. `Comparison.across` takes a subquery that reads neither side for a value of the left row.

**Open.** Each earlier fix taught the planner one more form of constant. It needs one rule for what depends on the left row.

**Test.** `AsOfBoundsTest`, expected to fail.
