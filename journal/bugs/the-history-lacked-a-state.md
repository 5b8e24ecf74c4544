# The history lacked a state

**Found** by a model-run outside test that compared it with Alertmanager. An alarm that had fired had no `firing` row, and a dropped alert's alarm no `resolved`.

**Cause.** Two gateways wrote different states of one run under one key. Whoever resolved an orphan without an alert wrote nothing.

**Fix.** Each state has its own microsecond, and whoever resolves an alarm records that. A gateway that dies just between a dropped alert's resolution and its row still leaves it open, which a test that is expected to fail shows.

**Test.** `AlertHistoryTest.anAlarmThatOnlyOneGatewayRaisedIsRecordedAsFiring` and `whoeverResolvesADroppedAlertsAlarmRecordsThat`.
