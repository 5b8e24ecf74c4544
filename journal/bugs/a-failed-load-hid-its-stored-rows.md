# A failed load hid its stored rows

**Found by** a model-run outside test of the procedures.

**Showed.** A table got a `UNIQUE` during a large `COPY`. The load failed, and did not say that its first rows were stored.

**Cause.** One flag said whether the load's rows waited for a commit, and the latest piece set it.

**Fix.** `Load` counts the rows that it has stored for good.

**Test.** `CopyTest.aLoadThatANewIndexEndsSaysWhatItHasStored`.
