# The Alerts page looked all clear

**Found** by a model-run outside test, in Chromium, while alerts were paused or Alertmanager was down. The page also had another's footnote, and hid its keys on a phone. `DROP TABLE` did not mention alerts, and the history's rows counted as traffic.

**Cause.** `system.alerts` had no row for either state, and nothing tried an Alertmanager until there was an alarm.

**Fix.** Both have rows, and gateways try each Alertmanager every 10 s. The key is the third column. Dropping a table or a view names the alerts that read it. The history's writes are not counted.

**Test.** `ConsoleTest.saysWhichAlertsWatchNothingAndShowsKeysOnAPhone` and `theHistoryOfAlarmsIsNoTraffic`; `AlertsTest.theListIsNotEmptyWhileAlertsArePausedOrAlertmanagerIsAway`.
