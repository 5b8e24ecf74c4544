# INSERTs with NULLs starved queries

**Found by** a model-run outside check of clients' records.

**Showed.** Three clients kept inserting rows whose NULLs cleared values, in a table of 128 regions. 63 of 218 queries got a 503.

**Cause.** An owner [refused a scan](an-insert-with-a-null-appeared-after-its-503.md) while any of its regions had such a write staged. By the gateway's next try, the next one was.

**Fix.** The scan waits at the owner, and only for the writes that were staged when it arrived.

**Test.** `FailedClearingTest.aQueryWaitsOnlyForTheInsertsThatItMetFirst`.

**Still open.** The script still got 503s on an overloaded machine (54 of 211). Presumably one correction of 128 regions there outlasts the gateway's wait for one try, and the next try meets the next correction.
The gateway would have to carry the first try's limit to the others.
