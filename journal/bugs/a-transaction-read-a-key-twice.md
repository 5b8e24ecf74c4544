# A transaction read a key twice

**Found by** a model-run outside check of clients' records.

**Showed.** A transaction inserted a row and summed its table, as another client inserted the same key. The sum was 3,000 for 1,500.

**Cause.** The storage nodes were told to leave out only those waiting rows that an earlier look-up had found stored.

**Fix.** They leave out the keys of all waiting rows.

**Test.** `BlockBesideWritersTest.aKeyThatBothInsertIsReadOnce`.

**Cost.** A query beside new waiting rows now sends their keys too.
