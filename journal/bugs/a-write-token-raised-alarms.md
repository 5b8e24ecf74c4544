# A write token raised and resolved alarms

**Found** by model-run outside tests. A row in `tallow_alert_history` reached Alertmanager with any labels, or resolved a true alarm.

**Cause.** Gateways made alarms from the history's open rows.

**Fix.** [The history is an audit](../when-an-alarm-ends.md#the-history-is-an-audit), and causes no notice. Rows that no run bears out are closed after ten minutes.

**Test.** `AlertHistoryTest.forgedRowsReachNoAlertmanagerAndAreClosed`.
