# A delete of orphans erased rows that its subquery could not see

**Found** by a model-run outside test of recent fixes. Rows expired during a backup, and `DELETE ... NOT IN (SELECT ...)` answered `DELETE 0`. The backup then had 10 of 100 rows. In the simulator, the same statement erased the live rows that a lone host's fast clock hid.

**Cause.** Earlier fixes made every rule cover those rows. A rule holds its subqueries' values, which came from the visible rows alone, so every hidden row looked like an orphan.

**Fix.** The gateway tells the regions if a rule can depend on expired rows (`Basis.mayMissPartners`). Such a rule reaches only as far back as its subqueries did.

**Cost.** It leaves the other rows uncorrected, like a correction that the gateway lists.

**Test.** `ExpiryBoundariesTest.aBackupKeepsTheRowsWhosePartnersHaveExpiredToo` and `FastLoneHostTest.aLongerTtlLosesNoLiveRowAfterACorrection`.
