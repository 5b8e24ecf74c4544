# An alert killed every gateway

**Found** by a model-run outside test. An alert on 10,000 rows with 62 long column names killed three gateways of 512 MB, and each again at its start.

**Cause.** A whole page became JSON, with every name in every row, before any of it was charged. Nothing held back an alert that had killed a gateway.

**Fix.** Rows are charged one by one, so the alert fails, also in a catalog that 0.6.0 left. An alert whose first runs two gateways have not survived is [held back](../when-an-alarm-ends.md#an-alert-that-kills-gateways).

**Test.** `AlertLimitsTest.longNamesFailTheAlertBeforeTheyFillTheHeap`, `anAlertThatHasKilledTwoGatewaysIsHeldBackFromTheNext` and `gatewaysThatAnAlertKillsAtEachStartComeToServeTheOthers`.
