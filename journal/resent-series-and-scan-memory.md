# A count was refused after many series were sent again

**Found by** a model-run outside test of earlier fixes. It is also in 0.3.0.

**Showed.** With storage heaps of 307 MB, one row for each of 1.4 million series was written twice. `count(*)` then got a final 400 for a storage node's memory for queries, until a compaction.

**Cause.** Runs with the same series and times cannot be cut apart, so a tile holds the indexes of all of them. A scan chose its number of workers as if each tile had the usual size, and their tiles together passed its limit.

**Test.** `ResentSeriesTest.seriesThatWereSentAgainCanBeSummed`, which is expected to fail.
