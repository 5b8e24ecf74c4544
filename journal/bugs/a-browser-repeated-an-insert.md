# A browser repeated an INSERT

**Found by** a model-run outside test of the clients, with two gateways behind a balancer.

**How it showed.** The console ran one `INSERT ... SELECT now() ...`, and its gateway was killed. The console reported one success, and the table held the rows of two runs.

**Cause.** A browser silently repeats any request whose reused connection closes before the reply. The console gave a key only to schema changes.

**Fix.** Every change from the console has a key. A repeat gets the first reply, or the code `40003`, which the console shows as an unknown outcome.

**What failed.** The first form keyed literals too, so the console could insert nothing while the coordinators were away. A tester of the fix found that.
The gateway now leaves out their key when the console asks it to, since only it can tell what is a literal. `ConsoleUnderFaultsTest.queriesWorkWhileTheCoordinatorsAreAway` shows it.

**Cost.** In the console, an `INSERT` that is more than literals now needs the coordinators, and cluster version 3.

**Tests.** `ConsoleEditorTest.anInsertThatTheBrowserSendsTwiceRunsOnce` and `aRepeatThatIsRefusedForItsFirstTryHasAnUnknownOutcome` failed before the fix.
