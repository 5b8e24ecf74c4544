# Stale markers were lost behind a subquery

**Found** before the release, as a limit of [the markers' first fix](a-value-held-past-its-stale-marker.md).

**Showed.** A series that was there for 20 minutes of an hour counted for 60, if a union, a group or a `LEFT JOIN` computed its value with another column or with `CASE`.

**Cause.** The planner inferred a marker from a null, and so had to prove that no other null could arise.

**Fix.** `StaleMarkers` records the fact. Each union, group and gap filling on the way gains a column that says whether a value comes from a marker. A group takes it as an aggregate, since as a key it would keep rows that `UNION` must drop. A bare column needs none.

**Groups.** "Any marker that the value reads" is right for one series, but a group mixes series. With that rule, `sum(value) FILTER (WHERE name = 'a')` would end at the marker of `b`. Below an aggregate, a marker therefore counts only in the branch that its row takes, and only if the other operands have values.

**Limit.** Only the markers of the table that gave the aggregate its time counted, until [the next fix](markers-lost-in-joins-windows-and-views.md).

**Test.** `ComputedMarkersTest`.
