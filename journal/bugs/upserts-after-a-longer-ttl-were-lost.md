# Upserts after a longer TTL were lost

**Found** by a model-run outside test of the procedures. After a TTL was raised, `INSERT ... ON CONFLICT DO NOTHING` reported 20 old rows, and the table had none. A transaction's rows went the same way.

**Cause.** Rows that a correction or a block stores only rehearsed a write, and the rehearsal forgot that their times were still closed. They were stored below `expiredBefore`, hidden and purged.

**Fix.** `Backend.admit` takes such rows along the whole path of a write, short of sending them, so their times are opened first. Opening gives the table a new version, which at first made the block conflict with itself.
`Block.followReopening` now accepts that one change. Calling it harmless for all writes would have been shorter, but backups go by the same test.

**Test.** `AdmissionTest.historyIsStoredOnceTheTtlIsRaised` and `aReloadCanRaiseTheTtlBetweenItsRows`.
