# An export of long texts ran out of memory

**Found by** a model-run outside test of the clients. 40,000 rows with a text of 4 KB ended `tallow export` on a heap of 512 MB.

**Cause.** A page was sized by its cells, 200,000 of them, whatever they held.

**Fix.** A stretch that has few enough cells is also measured by the bytes of its tags and texts, and cut further if they pass 4 MB.

**Cost.** One more query for each page.

**Test.** `WideExportTest.longTextsAreExportedOnASmallHeap` failed before the fix.
