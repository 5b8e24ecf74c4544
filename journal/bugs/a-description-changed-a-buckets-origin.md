# A description changed a bucket's origin

**Found by** a model-run outside test of [an earlier fix](an-origin-was-taken-for-a-zone.md). Both faults came with that fix, and are in no release.

| Once described | Cause | Fix |
|---|---|---|
| Over dates, the origin `2026-02-01 06:00` lost its clock and gave another bucket | The parameter was settled as a date | It is a local time, as it is without a description |
| Over local times, an origin that is also in `time >= $1` was refused | That use made it an instant | Such a parameter is read on the session's clock |

**Test.** `BucketParametersTest.aDescriptionDoesNotChangeTheBucket`.

**Again.** A model-run outside test of this fix found that, without a description, the origin became a local time before `time >= $1` was bound. The bound lost its offset, and 24 of 26 rows were counted.
A run now leaves the parameter open as a description does, and binds the statement again once its type is known (`Context.settled`). Such statements are bound twice.
The test is `anOriginKeepsItsOffsetInALaterUse`.
