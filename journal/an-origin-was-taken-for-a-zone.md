# An origin was taken for a zone

**Found by** a model-run outside test of the clients. It came with the fix for a parameter with several types, and is in no release.

**Showed.** asyncpg's `time_bucket($1, time, $2) ... WHERE time >= $2` was refused.

**Cause.** A statement that is only described has no values, so the third argument passed for a zone, and that first use made `$2` a text.

**Fix.** That place decides nothing while it could be either.

**Test.** `BucketParametersTest`.
