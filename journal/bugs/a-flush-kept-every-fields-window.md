# A flush kept a window of every field

**Found by** a model-run outside test of the core.

**How it showed.** A table had 18 kinds of device, each with its own 220 short texts, and some rows lacked a field. Once its memtable was full, the flush ended one storage node of 202 MB after another
with `OutOfMemoryError`, and the region took no more writes. 0.3.0 survived that input; why was not found.

**Cause.** Rows of several shapes are turned into columns a window at a time. Each column kept its arrays and its strings until a later series had the same field, so a cursor held a window of all the table's fields.

**Fix.** Before each window, a column lets its strings go, and its arrays too unless the last window needed them.

**Test.** `MixedShapesTest`.
