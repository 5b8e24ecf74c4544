# An attach raised an alarm for every alert

**Found by** a tester at the system's limits. An attach of 1,000 alerts raised 2,000 `TallowAlertFailing` alarms in its first 16 s.

**Cause.** A restore commits its databases and their alerts in its first step, and shows the tables in its last. Each alert's two gateways ran it meanwhile, and failed twice in a row.

**Fix.** A gateway runs no alert of a database that is being restored, and starts them all with the catalog change that shows the tables. An alert that fails after that is raised as before.
Committing the alerts in the last step would do too, but their ids and their room in the catalog are settled in the first, so that a restore cannot fail at its end.

The mark on the database needs cluster version 7, which a new site has from its start.

**Test.** `AttachedAlertsTest`.
