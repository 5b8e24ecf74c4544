# A driver's batch brings back a truncated value

**Found by** a model-run outside test of the fix for [truncated rows](an-insert-brought-back-truncated-rows.md). It is **open**, and no fix has been tried. Release 0.3.0 does not have it.

**How it showed.** A batch held `INSERT ... VALUES ((SELECT max(v) FROM t))`. Another client truncated `t` and the target before the batch's end, and the purged value was stored, in 8 of 8 tries.

**Cause.** So that a batch is checked whole, such a subquery runs at its Execute, and its value waits as a literal. Nothing remembers which tables it came from.

**A likely fix.** The waiting row keeps the versions that it read, and its write makes the check that `Load` makes.

**Test.** `HeldBatchTest` is expected to fail.
