# A line that broke a declaration still made columns

**Found by** a model-run outside test. A line with `pwoer` for a `NOT NULL` field `power` was refused, and the table got the column `pwoer`. A missing tag, a value too long for its column and remote write did the same.

**Cause.** A line was held to the declarations only once all its columns existed.

**Fix.** `TablePlan.mayWant` first judges the line by the columns that the table has. A line with an unknown tag is a new row, and one with only unknown fields is looked up like any partial row.
A line that corrects a row of its own request may be refused in one attempt. That does no harm, since the earlier line has asked for a column, and so another attempt follows.

**Tests.** `RefusedLinesTest` and `SampleEncoderTest.aSeriesThatLacksARequiredFieldMakesNoColumn`.
