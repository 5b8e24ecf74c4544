# A date default in a text

**Found by** a model-run outside test of rows and views.

**Showed.** After `DATE DEFAULT current_date` was widened to text, each write of a new row failed with a NullPointerException.

**Cause.** The present time was given as a timestamp to every column that was no date.

**Fix.** Only a timestamp gets one. A text gets the day, which also frees the tables that 0.5.0 left so.

**Test.** `ChangedColumnsTest.aDateThatBecameTextStillDefaultsToTheDay`.
