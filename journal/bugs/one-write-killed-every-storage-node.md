# One write killed every storage node

**Found** in the project's own journal, as a large write that is held three times, and then reproduced by a model on real processes.

**How it showed.** 32 MB of lines, each a new series, killed all three storage nodes at heaps of 160 MB and of 300 MB. The write was in the log by then, so each heir died in its replay.

**Cause.** A region got its whole part of a request as one batch. Room was checked before the batch, whatever its size, and a new series takes several times its line.

**Fix.** The gateway ends a batch at 4 MiB of weight, which is its bytes and 128 for each row. `Rounds` gives each owner that much at a time, so the node looks for room and can flush in between.
The node charges the same weight while a write waits for the log, which bounds what many writes add together. No message or format changes.

A row cannot be cut. One of 39 MB, which `INSERT ... SELECT` made of 600 texts, still killed a node of 160 MB. A row may now have 8 MiB, twice what a statement or `COPY` can carry.

**Wrong guess.** The three copies were not what killed. 32 MB of rows for 100 series passed at 160 MB before the fix.

**Not chosen.** A 413 from the node would come after other nodes had stored their parts, and a final refusal says that nothing is stored.

**Cost.** The parts go one after the other, within the same 3.5 s. The write above now gets a 503 each time on such nodes. A node reads each batch's row headers once more.
A gateway of 0.3.0 still sends whole batches.

**Test.** `LargeWriteTest`, `HugeRowTest`, `MemorySharesTest.narrowRowsAreChargedWhatTheyMayTakeOnceApplied`.
