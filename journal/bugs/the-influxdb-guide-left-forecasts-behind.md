# The guide for InfluxDB left forecasts behind

**Found by** a model-run outside test that followed the guide.

**Showed.** 48 of 96 rows arrived, and the guide's check gave the same counts in both databases.

**Cause.** The export's `-end` cuts by a row's time, not by when it was written. `GROUP BY time(1d)` without a range ends at `now()`, so the check missed the same rows.

**Fix.** The guide exports all rows, and also counts those dated ahead. The export now overlaps what collectors have sent to Tallow. That is harmless unless a row is overwritten between the export and the import, so the guide has such programs paused.

**Test.** Both cases of `InfluxGuideTest` failed before. They do not run the export itself, which Debian does not ship.
