# An unreadable sector kept a disk node down

Found by a model-run outside test of the core.

**How it showed.** One sector of a journal gave an I/O error, and the node exited at each start, though its peers had good copies.

**Cause.** The scan at start let any error of a read end it.

**Fix.** It reads again sector by sector, and takes those that fail for damaged. That holds only before the last sync mark. Beyond it nothing says what
the sector held, and a passing error must not shorten the log, so the start still fails there.

**Tests.** `LogStorageTest.anUnreadableSectorIsRepairedLikeADamagedOne` and `anUnreadableEndDoesNotPassForATornOne`.
