# A lost sector that passed for a torn write

Found by a model-run outside test of storage.

**How it showed.** With one copy, the log's last sector was zeroed 5 s after its last write. 21 of 99 acknowledged writes were missing, with no error.

**Cause.** The frame that said how much was synced lay in the same sector as the entries. It also named no entry, so even damage in the middle
of a file shortened a log whose writer had gone quiet while others wrote on.

**Fix.** Each second the journal writes a mark with the last synced entry of each log, until one lies in a later 4 KiB sector than that entry. Meanwhile a copy goes
into the next sector, beyond the journal's end, where later entries write over it. Marks are frames of length 0, which 0.3.0 reads and skips.

Padding to the next sector was the first idea. It costs a slow writer 4 KiB a second.

**Test.** `LogStorageTest.noZeroedSectorGivesAShorterLog`.

**Cost.** 32 bytes a second for each active log, and one more sector in that second's sync. Entries of the last second before a stop have no mark yet; [an only copy takes a second sync](damage-to-the-last-write-of-an-only-copy.md) for that.
