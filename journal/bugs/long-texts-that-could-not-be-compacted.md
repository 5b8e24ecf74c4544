# Long texts could be flushed, but not compacted

**Found by** a model-run outside test of storage.

**How it showed.** On a 512 MB heap, 1,500 texts of 65 KB could never be compacted, so a raised TTL blocked writes to old times.

**Cause.** A flush works in windows of up to 8 MB, whatever the size of its objects. The objects that share a window cover the same times, so a compaction must decode them together.
On a small heap that passed its budget. Two guesses were wrong: that decoded texts were charged twice, and that the index made a stripe's weight too low.

**Fix.** A rewrite's windows are no larger than its objects, down to one chunk of ordinary rows. Objects that an earlier release wrote keep their windows, and are compacted through [the sieve](overlapping-runs-that-did-not-fit.md).

**Test.** `MemoryTest.longTextsThatWereFlushedCanBeCompacted` failed before the fix with 24 and 32 MB for rewrites, and passed with 36 MB or more.
