# An UNDROP left a view short, or made a shorter TTL final

**Found** by a model-run outside test of clients' records. A view whose TTL was raised after a `TRUNCATE` came back with 10 of 100 days. After a reload and another TTL, rows that a mistaken TTL hid were gone for good.

**Cause.** `UNDROP` chose between the kept table's and the emptied table's records of expiry.

**Fix.** For the kept rows it is now a change of TTL like any other, from theirs to the present one.

**Test.** `ExpiryBoundariesTest.anUndropRegainsThePeriodsOfAViewWhoseTtlWasRaised` and `aShorterTtlCanBeTakenBackAfterAReloadIsUndone`.
