# A purge that reached a renamed table

**Found by** a model's reading of the code.

**How it showed.** After `TRUNCATE a` and a rename of `a` to `b`, `DROP TABLE IF EXISTS a PURGE` freed the truncated rows, and `UNDROP TABLE b` found nothing.

**Cause.** With no present table, the statement freed all that was kept under the name, whichever table it belonged to now.

**Fix.** It spares the truncations of a table that still exists. `PURGE TABLE a` frees them as before, since `system.dropped_tables` lists them under that name.

**Test.** `ReusedNameTest.purgingAFreeNameSparesTheTableThatOnceHadIt` failed before the fix.

**Cost.** None.
