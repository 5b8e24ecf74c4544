# A count was refused after many series were sent again

**Found by** a model-run outside test of earlier fixes. It is also in 0.3.0.

**Showed.** With storage heaps of 307 MB, one row for each of 1.4 million series was written twice. `count(*)` then got a final 400 for a storage node's memory for queries, until a compaction.

**Cause.** Runs with the same series and times cannot be cut apart, so a tile holds the indexes of all of them. A scan chose its number of workers as if each tile had the usual size, and their tiles together passed its limit.

**Fix.** `Scan.workersFor` takes the number of workers from the largest tile. Such a scan has fewer workers, and so may take longer; that was not measured.

**Test.** `ResentSeriesTest.seriesThatWereSentAgainCanBeSummed`. Its first form, with four runs, fitted without the fix.

**Second fix.** One worker still held the indexes of all runs that overlap, so 16 runs were refused (`seriesThatWereSentManyTimesCanBeSummed`). `NarrowedTile` now reads such a tile's indexes a few at a time,
keeps only the stripes of its first keys, and leaves the others to a further tile. That reads each index several times. Compactions do the same. A slice still holds a page or two of each run. Past about a hundred on the smallest node, it needs [the sieve](overlapping-runs-that-did-not-fit.md).
