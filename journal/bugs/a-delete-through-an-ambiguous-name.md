# A DELETE through an ambiguous name

**Found by.** A model-run outside test of changes to rows.

**Symptom.** A condition that `SELECT` refuses as ambiguous made `DELETE` remove every row.

**Cause.** A subquery counted as uncorrelated if it could be bound alone. Without the outer scope, an outer name matched an inner column in another case.

**Fix.** The whole statement is bound first. `EarlySubqueries` then runs those bound subqueries that read no outer column.

**Test.** `StatedMeaningTest.aChangeResolvesNamesAsAQueryDoes`.
