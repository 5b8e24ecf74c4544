# The manual's alerts watched nothing

**Found** by model-run outside tests that followed the manual. One row dated ahead hid a turbine from both examples. After the swap, an alert on a view saw no new row. `restore --all` paused every alert without a word.

**Cause.** The examples' windows had no end. The recipe did not replace plain views. Only `SHOW ALERTS` told of a pause.

**Fix.** The windows end, and the swap's block replaces the view. `tallow restore` lists paused alerts, and `system.alerts` has a row for each.

**Test.** `DocumentedSqlTest` and `SwapRecipeTest` run the pages. `AlertsTest.theListIsNotEmptyWhileAlertsArePausedOrAlertmanagerIsAway`.
