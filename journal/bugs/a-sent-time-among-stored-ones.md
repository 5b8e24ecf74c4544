# A sent time among stored ones

**Found by.** A model-run outside test of the connectors.

**Symptom.** `time <= coalesce($1, time)` missed the row whose time a driver had read, and a `DELETE` of the later rows removed it.

**Cause.** A value counted as sent only if it read no stored column at all.

**Fix.** `SentTimes` widens each sent branch of `CASE`, `coalesce`, `least` and `greatest`, and remembers the sent times that a column of a subquery, a union or an outer join may hold. Stored branches stay exact.

**Test.** `NanosecondsTest.aTimeThatIsChosenAmongStoredOnesStillFindsItsRow`.
