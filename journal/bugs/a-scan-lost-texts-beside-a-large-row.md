# A scan gave nulls for texts while their series got a large row

**Found by** a model-run outside test of the fix for wide rows, which had caused it. No release has it.

**How it showed.** 19 of about 35,000 answers had NULL for acknowledged texts, each while the series got its first row of over 2 KB. The next query was right.

**Cause.** A scan reads the texts of a series with large rows apart from its other fields. It asked twice whether the series had any, and read the answer from the writer's own array.
If the answer changed in between, neither way read them.

**Fix.** It asks once for each series.

**Test.** `FirstLargeRowTest` races the write with the scan, and failed before the fix.
