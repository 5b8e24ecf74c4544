# Procedures ran before the salvage

**Found by** two outside tests. A restore and a `CREATE TABLE` that were unfinished in the older folder took ids that the lost history had used. Their tables then showed another tenant's rows.

**Cause.** The leader started its procedures and keepers at once, and the guard held back only requests. A start that was then refused as outdated ran them too.

**Fix.** Nothing runs until the catalog is [confirmed or salvaged](../eras.md#what-may-run). The salvage cancels what had not committed.

**Test.** `LossAmidProceduresTest`, which catches a procedure that runs early.
