# A view put old rows into the wrong local day

**Found** by a model-run outside test of rows and views. Two days of 1960 in Seoul, with 144 rows each, became three days with 3, 144 and 141.

**Cause.** Stored buckets fit a zone's offsets since 1973. Earlier days can begin in the middle of one.

**Fix.** Such a bucket is stored as two rows, one for each period. Queries of the table use a view only if its buckets fit the offsets of the stored times. Buckets that fit every offset would be a second wide in most zones.

**Test.** `ViewEqualsQueryTest.inAZoneWhoseOffsetWasOnceOdd`.
