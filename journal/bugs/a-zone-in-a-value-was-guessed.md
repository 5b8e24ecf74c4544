# A zone that stood with each time was guessed

**Found by** a model-run outside test of the clients.

**Showed.** `12:00 BST` was stored as 12:00 UTC, `[Europe/Berlin]` without an offset was ignored, and `VV` let skipped and repeated hours pass.

**Cause.** Java's formatter chose a region for each abbreviation, and resolved the time itself.

**Fix.** A region in the value goes through the same checks as `--zone`. An abbreviation other than UTC or GMT counts only if `--zone` uses it on that day.

**Test.** `CsvValuesTest.readsTheTime` and `refusesAnUnclearZone`.

**Cost.** A file with `CET` and `CEST` needs `--zone`.
