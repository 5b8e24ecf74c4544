# A failover ended a backup's pass

**Found by** a model's reading, as a lead, and shown in the simulator.

**Showed.** A `DROP` waited for its table's copy, and the owner failed. The pass was given up, though the region was served again well within the 10 s that it may wait. Sixteen lost passes fail a backup.

**Cause.** `BackupCuts.copy` asked once. A dead owner ended the pass at once, and a silent one used up the 10 s.

**Fix.** It asks the present owner again, at least each second, until the time is over.

**Cost.** A folder that refuses the copy now delays the statement for the 10 s, and the last try can add a second.

**Test.** `BackupsUnderChangeTest.aPassOutlastsAFailoverOfATableThatAChangeWaitsFor`.
