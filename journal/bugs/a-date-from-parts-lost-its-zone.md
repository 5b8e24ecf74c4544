# A date that was built from parts lost its zone

**Found by** a model-run outside test of [the fix before](a-date-as-the-weighed-time.md). Release 0.6.0 was wrong too.

**Showed.** 30 March 2025 in Paris weighed 24 hours, if its date came from `to_char` or `make_date`.

**Cause.** `StoredInstants` followed only casts of times and other dates.

**Fix.** It follows texts and numbers down to the readings that gave them, and takes their zone. Parts from several zones are refused. Refusing every such date was rejected, since one in the session's own zone had been right.

**Test.** `TimeWeightedTest.aDateFromAnotherZoneWeighsItsStoredInstants`.
