# A crash hid a half-done UPDATE

**Found by** reading the code, and then by a model-run outside check of clients' histories.

**How it showed.** A server was killed while an `UPDATE` of keys took effect. After its restart, a `DELETE` of orphans removed 43 to 48 of 200 live readings.

**Cause.** Owners kept in memory which correction they had settled. Once all had forgotten, a stage looked undecided.

**Fix.** The manifest that settles a correction also records its id, where 0.5.0 does not look.
Waiting only for inherited stages was ruled out, since the region that is behind need not be the one that failed over.

**Test.** `HalfSettledTest.newOwnersKnowWhatTheirRegionsHaveSettled`.
