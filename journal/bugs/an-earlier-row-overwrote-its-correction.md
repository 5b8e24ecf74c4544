# With `--merge`, an earlier row overwrote its correction

**Found by** a model-run outside test of the clients.

**Showed.** A row with `inf` won over a later row of the same time and tags.

**Cause.** Rows that line protocol cannot carry wait for an `INSERT`, which was sent after the lines that followed them.

**Fix.** The waiting rows are sent before another row with one of their keys.

**Rejected.** Sending at every change of kind, which takes a request a row where `inf` is common.

**Test.** `ImportExportTest.laterRowsWinWhateverTheyHold`.

**Cost.** Two more requests for each such correction.
