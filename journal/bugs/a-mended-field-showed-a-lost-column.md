# A mended field showed the values of a lost column

**Found** by a model-run outside test of [the fix for the reserved NULL](an-accepted-loss-showed-the-reserved-null.md), before any release had it. After `accept-loss`, a row without a `power` showed its lost `rpm` there.

**Cause.** Mending a field adds a hidden column. The salvage did that before it skipped the lost ids, so the column took the id of a lost one.

**Fix.** Tables are mended after the skip, in the same entry.

**Test.** `LostFlushTest.aMendedFieldShowsNoValueOfALostColumn`.
