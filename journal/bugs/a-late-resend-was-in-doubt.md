# A gateway's first writes after a long cut failed

**Found by** `RecoveryTest.aSplitRevokesNoLeaseInVainAndServiceReturnsSoonAfterItsHeal`, at seed 4, once an unrelated timer had changed its order of events.

**How it showed.** A gateway had been cut off for 12 s. It sent a new write to a deposed owner, got no answer, and sent it again to the next owner. That answered UNKNOWN until the write's deadline, 3.5 s later.

**Cause.** A region kept one mark for the latest batch that it had forgotten. Once it had forgotten any batch of its own epoch, that mark lay after every try of an earlier epoch.

**Fix.** A resend says whether all its unanswered tries went to earlier epochs. If so, the region compares it only with what has been forgotten of those epochs.

**Test.** `RecentBatchesTest.anOwnersForgottenBatchesCastNoDoubtOnATryThatWentToTheOwnerBefore`, which fails without the fix.
