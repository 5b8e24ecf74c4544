# A joined UPDATE skipped rows

**Found by** a model-run outside check of clients' histories.

**How it showed.** Statements succeeded without rows that were being written, without some series' latest rows, or with none of a batch that `LIMIT` chose.

**Cause.** After eight differing lists, `SecondReading` changed the rows that the last two shared. No order of events gives that set.

**Fix.** A statement changes all rows of one reading, or reads again. Any reading is right if the owners' write counts show that the table had no write meanwhile. A `LIMIT` gets an order, so that readings agree.
Taking the last list unchecked was ruled out, since it deletes rows that never matched. So was hiding rows newer than the statement, since a late row would be judged without them.

**Test.** `SecondReadingTest`.
