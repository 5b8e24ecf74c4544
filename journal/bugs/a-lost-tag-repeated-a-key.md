# A lost tag repeated a key

**Found** as a lead by a model-run outside test of the operator's tools, and then reproduced on real processes.

**How it showed.** Rows were written with a new tag, and the lone coordinator went back to a folder without that column. A query then gave two rows with one primary key.

**Cause.** The series differed only in a tag that the schema no longer had.

**Fix.** A scan leaves out the series with a tag that its plan does not know, as a paged scan does after a tag is added. Those rows were written after the older folder, so they are part of the accepted loss.
Only tables that have left out more than 4,096 column ids are checked, as each has after such a loss.

**Rejected.** The column cannot come back, since its name is stored nowhere else.

**Cost.** Those tables' scans read each series' tags. The hidden rows keep their space until they expire.

**Test.** `AcceptedLossTest.theRowsOfALostTagDoNotRepeatAKey`.
