# A stored join missed other ways to match a key

**Found by** a model-run outside test of [the fix before](a-stored-join-repeated-rows.md). Release 0.6.0 was wrong too.

**Showed.** Ten rows were stored for four, with `IS NOT DISTINCT FROM`, a key that `WHERE` fixes, an equality inside `LATERAL`, or `ROLLUP`.

**Cause.** `JoinedKeys` wanted a plain equality above the groups for every key.

**Fix.** `IS NOT DISTINCT FROM` counts as an equality, an equality below the groups matches the key of its column, and the number of a grouping set needs no match.

**Test.** `NanosecondsTest.aStoredJoinToGroupsRepeatsNoRow`.
