# A keyed INSERT could take over 4 s to answer

**Found** by a model-run outside test, by reading.

**How it showed.** In the simulator the key took 2 s and the storage nodes were then cut off. There was no answer after 4 s.

**Cause.** The write had 3.5 s of its own, whatever the statement had waited for before.

**Fix.** A statement's waits for the coordinators come off the time of its next write, as waits for admission did already.

**Cost.** Such a write gets its 503 sooner, where it might have succeeded late.

**Test.** `RepeatedInsertTest.allItsWaitsEndWithinFourSeconds`. Its case of silent storage nodes failed before the fix.
