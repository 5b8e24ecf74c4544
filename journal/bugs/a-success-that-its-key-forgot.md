# A success that its key forgot

**Found by** the project's own notes, and reproduced by a model-run outside test of the core.

**How it showed.** A keyed `INSERT` got 200 while the coordinators stalled. Then the leader and that gateway died. Its repeat ran again and undid a correction, or got 409.

**Cause.** The gateway waited 400 ms for the outcome to commit, and then answered 200 anyway.

**Fix.** The 200 leaves only once the outcome has committed. Otherwise the reply is a 503 that says that the rows are stored.
The other way would be to store the key with the rows, but a statement's rows lie in many regions and none of them knows that it is complete.

**Test.** `RepeatedInsertTest.aSuccessIsReportedOnlyOnceItsKeyHoldsIt` failed before the fix.

**Cost.** A keyed `INSERT` needs the coordinators at its end as well as at its start. One without a key needs them at neither.
