# Overlapping runs that did not fit in memory together

**Found by** a model-run outside test, as what [an earlier fix](two-runs-of-long-texts-never-compacted.md) had left.

**How it showed.** On a storage heap of 160 MB, queries of long texts with late rows got a final 400 for memory, and some compactions never succeeded.
In three seeded histories on real processes, 10 of 54 queries were refused. So was a wide row that had been written again.

**Cause.** A slice holds the pages of all objects that overlap, and a window made strings of a whole chunk of each run and column. Cuts follow the edges of stripes, so none can part them.

**Fix.** Work that passes its memory tries once more through a `Sieve`. That reads one stripe at a time and merges its rows into a buffer. When the buffer is full, it halves its keys or times, and the other half becomes a later slice.
Besides, only a window's own texts become strings, a dictionary of over 1 MB is read as a stream, and objects end by the bytes of their texts and not by their characters.

**Not chosen.** Deciding beforehand. An index gives the size of texts only for a whole object, so an estimate would slow some scans that fit and miss others that do not.

**Wrong guess.** That stored rows were all there is to it. An unflushed correction of a wide row was still held beside the values that it replaced, which are now dropped first.

**Cost.** A sieved slice is read again for each part, so its time grows with the square of its size, and each page of a scan first tries the quick way. A compaction sieves only two runs; more are still halved first.
Each object that a sieved compaction writes is small.

**Left.** The pages of one stripe must fit. Earlier releases ended objects by characters, so one of non-Latin texts from a heap of gigabytes may not fit in the least heap.

**Test.** `OverlappingTextsTest`, `WideRowTest` and `LongTextsModelTest`, in which 12 of 20 seeds failed without the second try. `RegionModelTest.answersTheSameThroughASieve` sieves every scan.
