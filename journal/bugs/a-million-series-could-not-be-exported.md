# A million series at one moment could not be exported

**Found by** a model-run outside test of the clients.

**Showed.** The export failed on the gateway's memory.

**Cause.** Pages were cut only by time, so one moment was one page. So was a whole table without a time column.

**Fix.** Such a page is cut by a hash of the tags.

**Test.** `ImportExportTest.theSeriesOfOneMomentAreExportedInPages`.

**Cost.** Each of those pages hashes all series of its moment. A large table without a time column is no longer exported in the order of its first tag. A view is still one page.
