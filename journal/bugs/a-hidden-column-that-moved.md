# A hidden column that moved

**Found by** a model-run outside test of the procedures.

**Showed.** A block added a column with a default and a row. After a collector had added another column, the commit failed with a NullPointerException.

**Cause.** A block's rows name their columns, and a hidden column is named for its id. The block's new ids follow the committed ones, so they had moved.

**Fix.** The rows carry the first new id of their time, as a hint, and the draft moves their names along. A leader of 0.5.0 ignores the hint.

**Test.** `DecidedOnceTest.defaultsKeepTheirColumnsWhenACollectorAddsOthers`.
