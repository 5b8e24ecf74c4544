# A block read a collector's field as its own column

**Found by** a model-run outside check of clients' records.

**Showed.** A migration added `limit_kw` and copied its table. A collector added `wind` meanwhile, and the copy had the wind speeds as limits.

**Cause.** The new field took the drafted column's id. The next scan noticed, but a statement that has begun goes on over added columns, and did so with its old ids.

**Fix.** In a table that the block has changed, it goes on only if its columns have kept their ids. The test then showed the block's own values as NULL, since its waiting rows had the old ids too. Those are now merged afresh.

**Test.** `BlockBesideWritersTest.aCollectorsNewFieldIsNotReadAsADraftedColumn`.
