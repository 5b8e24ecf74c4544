# A wide Parquet result broke off

**Found by** a model-run outside test of the connectors.

**Showed.** 12,000 rows of 1,000 fields failed as Parquet on a heap of 1 GB, and worked as Arrow.

**Cause.** The footer describes each column of each row group, and was kept as objects of about 600 bytes each. With many columns and small groups, it outgrew the query's memory.

**Fix.** `ParquetFooter` keeps each group's description encoded and compressed, and sends them in pieces. That memory still grows with the file, as the format demands.

**Test.** `ParquetResultTest.theFooterOfAWideResultStaysSmall`.
