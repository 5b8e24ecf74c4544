# A sent time after DISTINCT

**Found by.** A model-run outside test of the connectors, and for `generate_series` by reading.

**Symptom.** `DELETE ... WHERE time NOT IN (...)` removed the rows whose times a driver had sent, if those times passed a join and `DISTINCT`, an aggregate or an array, or came from `generate_series` in a union.

**Cause.** Sent times were followed only through unions, and their values were worked out only for `VALUES` and `unnest`.

**Fix.** `SentSources` follows them through every kind of step. Where a column mixes them with stored times and is compared, their source runs while the statement is bound. That replaces the binder's own small evaluator.

**What failed.** With 50,000 such times the test's connection broke, since a `DELETE` copied their list for each row of its subquery. `Candidates` now leaves such a subquery as a join.

**Limit.** If the source cannot run alone, or has over 100,000 rows, every whole microsecond in the column counts as sent.

**Test.** `NanosecondsTest.aTimeStaysSentThroughEveryStep` and `aListOfTimesInAUnionWithStoredOnesStillFindsItsRows`.
