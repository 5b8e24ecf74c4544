# A left join with no rows on its small side got a 500

**Found by** a model-run outside test.

**Showed.** A grouped left join by a number failed with `ArrayIndexOutOfBoundsException` while the small table was empty, if the scan had a filter such as `abs(p) > 5`.

**Cause.** `Lookups.evaluate` used the partners that an earlier step had remembered before it tested for an empty table, and `takeOrNull` needs a row.

**Fix.** That test comes first. The other callers of `takeOrNull` take from a window's own rows, which are never empty.

**Test.** `EmptyLookupTest`, which failed before.
