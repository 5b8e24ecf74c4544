# A middling LIMIT was refused

**Found by** a model-run outside test of the clients. It is also in 0.3.0.

**Showed.** Over 500,000 rows, `ORDER BY time DESC LIMIT 100000` got a final 400 for a storage node's memory, though `LIMIT 250000` answered.

**Cause.** Up to a page's number of rows, regions cut by the order themselves and answer in one reply. That number ignores the rows' size and the node's memory, which a gateway cannot know.

**Fix.** After such a refusal `ScanPages` reads the rows in pages, as for a larger limit.

**Cost.** The refused try, and then all rows within the query's times.

**Test.** `RefusedTopRowsTest`.
