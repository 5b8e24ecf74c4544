# The index of a kept log killed all disk nodes

**Found by** a test of growth over time, on 0.6.0.

**How it showed.** The bucket went away during a backup, and collectors went on sending small writes. After 10 million rows all three disk nodes, with heaps of 128 MB, ended with
`OutOfMemoryError`, and again at each start.

**Cause.** A backup pins the logs, up to a sixteenth of the free disk. `LogCopy` indexed every kept entry on the heap, at 55 bytes and about 10 for each record.
A start built that whole index before the node could hear that it may trim. It also held every directory of one journal file at once, which for tiny entries is twice the file's size.

**Fix.** Only a list of stretches stays in memory: up to 4,096 consecutive entries of one log in one file. Their indexes are a cache of an eighth of the heap, and a read of an old stretch
builds its index again from the file. The scan at a start holds only the entries that no mark has passed yet. No format changed, so a node that 0.6.0 left with such a journal starts.

| Option | Verdict |
|---|---|
| End the pin when the heap fills | It would not help a node that has such a journal already, or logs that are kept for lack of a leader |
| Store an index beside each file | A new format, with its own damage and torn writes, for data that is seldom read |
| No index by region for old entries | Each region's read would go through the whole log |
| Indexes as a cache | Chosen |

**Cost.** The first read of a dropped stretch goes through its part of one file, off the main loop. If damage hides an entry from that reading, every region's read stops there and asks another
replica, until repair has replaced the entry.

**Test.** `LongLogTest`, and `LogFaultsTest` with room for only one index.
