# A joined UPDATE overwrote a resent row

**Found by** a model-run outside test of recent fixes.

**How it showed.** A client raised a cap and then sent a row again with the same value. `SET power = least(power, cap)` cut it to the old cap in 64 of 300 races. Upserts did the same.

**Cause.** The last check compared which rows were chosen, but not their new values. Upserts had no check.

**Fix.** The statement [corrects a snapshot](../correcting-a-snapshot.md). A second reading compares the new values too.

**Test.** `CorrectedSnapshotsTest.aResentRowIsNotCutToAnOlderCap`.
