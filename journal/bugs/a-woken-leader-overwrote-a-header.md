# A woken leader overwrote a backup's header

**Found** with a mock of S3 that answers 501 to a conditional write. A leader froze while it wrote a header, its successor completed the backup and pruned, and the first leader woke. It read the 501, wrote without the condition, and no backup was left that restored.

**Options.** Refusing such stores would stop nightly backups that work, and would not help on a store that ignores the condition in silence. A header under a name of its own would be invisible to 0.5.1, whose pruning would then delete its objects.

**Fix.** Writers first agree on the contents, through ballots under names that hold a hash of those contents (`FirstWrite`). Every write of the header then has the same bytes, whenever it arrives. It costs about a dozen small requests for each such file.

**Test.** `FirstWriteTest` runs three writers in 1,000 seeded orders, on a store that ignores every condition.
