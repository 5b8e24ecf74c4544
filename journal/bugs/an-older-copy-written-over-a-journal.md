# An older copy written over a journal

**Found** as a lead by a model-run outside test of [an earlier fix](files-removed-under-a-running-disk-node.md), and reproduced in the simulator.

**How it showed.** An older copy of a journal file was written over the one that a disk node had open, as `cp` does. The node stayed ready, and vouched for entries that it no longer held.

**Cause.** The check looked at the file's identity and length. Both stay, since a journal file ends in zeros that were written ahead.

**Fix.** The check also reads the last synced frame back. More than four wrong bytes end the node's life, and its next start repairs it. Fewer, or a failed read, are damage and are repaired in place,
which answers the earlier objection that a flipped bit would be fatal.

**Cost.** One read of 32 bytes from the page cache for each sync.

**Test.** `LostFilesTest.anOlderCopyThatIsWrittenOverTheJournalIsNoticed`.
