# A raised patience kept a leader that lost its large packets

**Found by** a model-run review of [the fix for swamped leaders](retries-that-fed-themselves.md).

**How it showed.** With the greatest patience, such a leader stayed for 17 s. If it had a large entry under way, it was still in office after a minute.

**Cause.** A link counted as jammed only once a trial had used up the whole patience. The leader then tried to hand over, but Ratis first sends the successor its last entries, which were lost too. The followers would not stand, since the leader still answered their polls.

**Fix.** The patience counts for a trial only as far as the link's polls are slow too. A follower does not wait for a leader behind a jammed link.

**Tests.** `PartlyCutLeaderTest.aRaisedPatienceDoesNotKeepALeaderWhoseLastEntryIsTooLargeToLeave`, which takes about 8 s, and `LargePacketsTest`.
