# A new tag failed a batch with a partial row

**Found by** a model-run outside check of clients' records.

**Showed.** A batch got a 500 if one line left out a field with `DEFAULT now()` or `NOT NULL`, and another brought a new tag.

**Cause.** The keys to look up were made before the tag was added, and were one value short.

**Fix.** `PartialRows` forgets a table's keys when it gets a tag.

**Test.** `PartialWritesTest.aBatchWithAPartialRowCanBringANewTag`.
