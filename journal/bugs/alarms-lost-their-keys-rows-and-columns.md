# Alarms lost their keys, rows and columns

**Found** by model-run outside tests. Through a view, two turbines shared one alarm. Lines that a slow gateway dated raised none. Two columns with Chinese names became one annotation.

**Cause.** The default key matched names with the tags of the direct sources. Lines went by their gateway's clock, and runs by the cluster's. Names that became equal overwrote each other.

**Fix.** Tags are traced through the bound query. Equal names get numbers. A gateway whose clock is over a second behind most hosts' dates lines, and `now()`, by theirs. A clock that is ahead is left alone: with two hosts, the cluster's time is the slower one's.

**Test.** `AlertsTest.anInferredKeyHasATagUnderAnyName` and `linesThatAGatewayWithASlowClockDatesRaiseAlarms`; `AlertLimitsTest.columnsWhoseNamesWouldCollideKeepTheirValues`.
