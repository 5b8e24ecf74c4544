# An UNDROP that brought back no rows

**Found by** a model-run outside test of the core.

**How it showed.** A table was truncated, got a TTL of an hour, and lost it again. `UNDROP` succeeded, and none of the old rows came back.

**Cause.** A table remembers the time before which its rows have expired. `UNDROP` took the later of the kept table's and the live one's, though the live one's spoke of regions that it was removing.

**Fix.** Only the kept table's counts.

**Test.** `UndropTest.aTtlThatTheEmptiedTableHadMeanwhileHidesNothing` failed before the fix.
