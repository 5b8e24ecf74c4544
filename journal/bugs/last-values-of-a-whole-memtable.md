# Last values were gathered for a whole memtable

**Found by** a model-run outside test of the clients. It is also in 0.3.0.

**Showed.** With 200,000 unflushed series, `last(x, time)` in 20 groups got a final 400 for memory until the next flush.

**Cause.** Only objects cut a scan for last values into slices. The series that no object had were gathered all at once.

**Fix.** `LatestRows.updateAll` hands them on in batches of a megabyte.

**Test.** `LastValuesTest.unflushedSeriesNeedNotFitInMemoryTogether`.
