# A table whose data was lost could not be dropped

**Found** by a model-run outside test of the operator's tools. With one copy a disk was lost. `DROP DATABASE` waited for ever, and so did the restore under that name.

**Cause.** A change waits until each owner confirms its mark, and only a region that serves was confirmed. An `ALTER`, such as a write's new column, also waited, with the lock that a drop needs.

**Fix.** An owner already answered its orders with "opening", its epoch and their index. It serves nothing then, and will open under those orders or later ones, so that answer proves what S6 needs.
Marks and publishing accept it once the region has been opening for 5 s (`StalledOpenings`), under the same test of epoch and index as before (S7). No message or format changes.
Parking skips such a table until it opens, and `UNDROP` releases it itself.

**Cost.** A change may now finish while a slow failover is still opening a region. If an `UNDROP` releases such a region and then fails, the table is not parked, and holds its log until it is purged or brought back.

**Test.** `LostRegionTest`, whose cases all failed before the fix. One plants reports of an earlier epoch and of earlier orders.
