# A closed connection was moved

**Found by** model-run outside tests of the core, twice.

**Showed.** `Inbound.moveTo` logged `NoSuchElementException` under faults.

**Cause.** By reading, the connection had closed while it left its loop, which empties its pipeline.

**Fix.** A closed connection is not moved.

**Test.** None. The race was not repeated.
