# A backup held a database without its tokens

**Found by** a model's reading, as a lead, and shown in the simulator.

**Showed.** A database that was dropped during a later pass of `backup --all` came back with its rows, and with none of its tokens.

**Cause.** The pass took its databases at its start, and the tokens at its end.

**Fix.** `BackupCut` takes both at one moment.

**Test.** `BackupsUnderChangeTest.aDatabaseThatIsDroppedInTheLastPassIsInTheBackupWithItsTokens`.
