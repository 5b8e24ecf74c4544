# A dead process shown as a dead host

**Found** by a model-run outside test of the console, in Chromium. After one storage process was killed, its live host was listed as dead, and the regions that were
failing over vanished from the map.

**Cause.** The card put a node's verdict beside its host's name. The map drew regions only under their owners, and these had none. It also cut a node's regions off at 400, unsaid.

**Fix.** The card names the nodes, and says which host they are on. Regions without an owner have a card of their own. Past 400, those that do not serve come first, and the rest are counted.

**Test.** `ConsolePartialViewsTest.aKilledProcessIsNotADeadHostAndItsRegionsStayOnTheMap`.

**Cost.** None.
