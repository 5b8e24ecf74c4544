# The next site lacked a hand-over's last round

**Found by** removing each file of an archive in turn, after a hand-over. Without the last round's marker, `restore --attach` succeeded at the round before, and lacked an acknowledged write. A replica of the bucket that lags would do the same.

**Cause.** The latest moment is the last marker that is there. Nothing told the next site how far the history must reach.

**Fix.** The hand-over names its history as `ID@ROUND`, and a restore of that name refuses an earlier round as the latest.
Passing the moment as `--at` would need no new form, but a leader's clock can step back, and an earlier round would then have that time. A further file in the archive would lag with the marker.

**Test.** `HandOverTest.theNextSiteNoticesThatTheLastRoundIsMissing`.
