# New series under a dashboard killed the owner and its heirs

**Found by** a stress test of 0.6.0's limits.

**How it showed.** A dashboard had asked for 60 measures by minute, and the region had flushed. One write of 10,000 new series then ended all three storage nodes with
`OutOfMemoryError`, and again at each start. In writes of 2,000 series the owner survived, and its heirs died in turn.

**Cause.** Totals by minute give each series 64 states of every measure: 80 KB for a row of 100 bytes. They were counted after the whole batch, which was in the log by then, so each
next owner loaded the primer and replayed it. An heir's totals were counted against no limit until its next sweep.

**Fix.** A window reserves from a `Room` before each new farm, series or measure, and drops itself when it is refused, also in the middle of a batch or of a refresh.
An owner's room is `MinuteMemory`, and an heir's is its `Allowance`, from which it now also reserves each batch's rows before it applies them.
Replay needs no rule of its own, so a cluster that 0.6.0 left dying starts.

A dropped window also lets go of its farms. It used to stay on the heap, uncounted, until its region's next write or query.

**Options.** Charging heirs to `MinuteMemory` would have deleted a mode. But a node is heir to about as many regions as it owns, so that would halve the totals that owners can keep.
A window cannot evict others while it holds its own lock, so it may overdraw by an eighth, and the usual trim follows. Without that, totals in use would be dropped while idle ones stayed.

**Test.** `NewSeriesTest`. With room for 2 MB of totals, 0.6.0 allocated 1,083 MB for one write.
