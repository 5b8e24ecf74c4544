# A late beginning that took a key

**Found by** a model's reading of the code, and shown in the simulator only.

**How it showed.** Two tries of a keyed `INSERT` gave up with nothing stored. The first one's request for the key then arrived late, and every later try got 409.

**Cause.** A key remembers only its last try, so the first one's end was forgotten.

**Fix.** The leader remembers the last 50,000 tries that gave up, and ignores their beginnings.

**Test.** `RepeatedInsertTest.aLateBeginningOfATryThatGaveUpTakesNoKey` failed before the fix.

**Cost.** Up to about 4 MB on the leader. The list is not replicated, so a request that is also later than an election can still take the key until it expires.
