# A flush of a wide, sparse table stopped other tenants' writes

**Found by** a stress test of 0.6.0's limits.

**How it showed.** One tenant wrote a row for each of 3 million series into a table of 4,000 fields, of which each series had 4. Another tenant then had no write acknowledged for over 85 s.

**Cause.** `RunWriter` read every field of the region for every series, so a flush cost series times columns. Two such flushes held both of a node's places, and the other tenant's rows filled its share.
Compactions and digests had the same loop, and a memtable's cursor emptied every column for each series of several shapes.

**Fix.** Each source says which fields the series has: a memtable by its rows' shapes, and an object by the entries in its stripe's blocks. Only those are read.

The cursor's decoded shapes were also uncharged, and unbounded where each row has other fields. They are now charged, and a stretch of rows ends at 1 MB of them.
A plain limit on that cache would have made it decode each shape again for every field.

**Test.** `SparseTableTest` counts the work of two flushes and a compaction. With 1,000 fields, 0.6.0 did 194 times the work that it did with 4.
