# Upserts passed the quotas

**Found by** a model's review.

**Showed.** Upserts stored 40 series under `max_series = 10`.

**Cause.** An upsert only rehearsed its write, which takes nothing from the quotas.

**Fix.** `Admission` counts the rows that change, just before they do, and once for each statement or piece. Counting in place of the rehearsal would refuse a large upsert for ever:
it runs again once it has its locks, and would meet its own debt.

**Test.** `QuotasTest`.

**What failed.** At first a row that an upsert moved counted under its old key, as a model-run test of the fix found.
