# An origin was taken for a zone

**Found by** a model-run outside test of the clients. It came with the fix for a parameter with several types, and is in no release.

**Showed.** asyncpg's `time_bucket($1, time, $2) ... WHERE time >= $2` was refused.

**Cause.** A statement that is only described has no values, so the third argument passed for a zone, and that first use made `$2` a text.

**Fix.** That place decides nothing while it could be either.

**Test.** `BucketParametersTest`.

## Over local times and dates

**Found by** a model-run outside test of that fix. `time_bucket('1 day', time::date, $1)` failed from asyncpg with "cached statement plan is invalid", and an interval was read as a time.

**Cause.** The description assumed a zone, and so gave the result another type than the run. The run then guessed afresh from the value's text.

**Fix.** The statement is described again once the parameter's type is known, and runs with that type (`Description.settled`).
If no other use decides, it has the type of the local time or the date.

**Test.** `check_buckets` in `PythonClientsTest`'s checks of asyncpg.

**Cost.** A driver that describes its statements must write `$1::text` for a zone over a local time or a date.
