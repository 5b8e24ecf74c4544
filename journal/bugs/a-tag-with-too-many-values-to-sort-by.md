# A tag with too many values to sort by

**Found by** a model-run outside test of the clients. With 1.2 million series on a 4 GB cluster, `ORDER BY meter` was refused for a storage node's memory.

**Cause.** To cut a sort by a tag, `SortParts` lists the tag's values, and the refusal of that list ended the query.

**Fix.** Such a sort goes to `SortPasses`, which needs no list.

**Test.** `LimitsTest.aTagMayHaveMoreValuesThanFitInMemory`.

**Cost.** The time of passes grows with the square of the rows.

**A second find.** Another such test saw the query fail whenever collectors wrote the current tick, with "rows changed". The passes checked every order, though no write can move a row
in one of tags and the time. They now check only the others. `LimitsTest.aSortInPassesByTagsOutlastsNewRowsCorrectionsAndExpiry` failed before that.
