# An upsert lost its given key

**Found by** model-run outside tests of rows and of the procedures.

**Showed.** With `ON CONFLICT (code)` on a unique column, `EXCLUDED.id` was the stored row's id, and `SET id = EXCLUDED.id` did nothing.

**Cause.** To find the stored row, the upsert overwrote the given row's key. The binder dropped the assignment as needless, whichever index had matched.

**Fix.** `Upserts` keeps the row as given for `EXCLUDED`, and moves the stored row through `KeyChanges`, as an `UPDATE` of a key does. Two new rows with one primary key are now refused too.

**Test.** `UniqueKeysTest`.
