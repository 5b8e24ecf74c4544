# A wide UPDATE stalls the gateway

**Found by** the check of products of two limits.

**Symptom.** An `UPDATE` of 600 columns of one row, in a table with 600 defaults, held the gateway's thread for 18 s. Every tenant's connections were closed.

**Cause.** Each name was looked up in `TableSchema.visibleColumns`, which sorted all columns and searched them at each comparison.

**Fix.** A look-up no longer sorts, and the sort no longer searches.

**Test.** `MemoryCapTest.anUpdateOfManyColumnsBesideManyDefaults`.
