# A UNION lost the samples next to its range

**Found by** a model-run outside test.

**Showed.** A day's energy over `archive WHERE day UNION fleet WHERE day` was 600 kWh for 2,400, and a silent turbine had no row. With `UNION ALL` it was right.

**Cause.** A `UNION` is bound as groups over a union. More rows could change groups, so `WeighedRange` left the range in force below them.

**Fix.** Groups that only drop a union's repeats now let the range through, since rows of other times cannot change which rows are repeats. `SELECT DISTINCT` directly over a `UNION ALL` is the same tree, and means the same.

**Test.** `WeighingLawsTest` has such unions among its sources.
