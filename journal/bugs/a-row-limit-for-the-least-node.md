# Every cluster had the row limit of the least node

**Found by** a model's review of the changes since 0.3.0.

**How it showed.** `INSERT ... SELECT` was refused for a row over 4.5 MB. With heaps of 4 GB, 0.3.0 took a row of 71 MB and gave it back. Its gateway refused one of 84 MB for memory.

**Cause.** The [limit](a-row-too-wide-to-read-back.md) was a constant, chosen for a heap of 160 MB.

**Fix.** The catalog feed tells gateways a limit that follows the smallest storage and disk heaps. It is a 37th of the storage heap. By its charges, 0.3.0 needed 38 times a flushed row to read it.
A storage node now reports the heap that it divides, which with `--role all` is less than the process has.

**Cost.** One more component of `CatalogDelta`, a hint. A gateway keeps to 4.5 MB until it has heard a coordinator of this release.

**Test.** `HugeRowTest`.
