# Alerts stopped with their four gateways

**Found** by a model-run outside test. After one rack's loss, 4 of 24 alerts raised nothing, and no alarm said so. Replacing gateways under new names did the same.

**Cause.** A line had four gateways by hash, dead or not, and no other stepped in. A gateway without an Alertmanager also counted as running the alert.

**Fix.** [Every gateway stands by](../when-an-alarm-ends.md#every-gateway-stands-by), and one without an Alertmanager stands in for none that has one.

**Test.** `AlertLimitsTest.everyAlertRunsAsLongAsAnyGatewayDoes` and `gatewaysWithoutAnAlertmanagerStandInForNoneThatHasOne`.
