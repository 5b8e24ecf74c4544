# An accepted loss dropped a dead owner's log

**Found** by `AcceptedLossTest` on a loaded machine. A row that the disks still held was missing after `accept-loss`. In the simulator, a region without a newer flush did not open at all.

**Cause.** A failover can end before the salvage does. It then hands on the dead owner's log from the older folder's place, which the lost history may have trimmed.
`Salvage` took such a trim for proof that the new owner had flushed, and dropped the whole log. If it found no newer manifest, it left the replay waiting for entries that were gone.

**Fix.** If the newest manifest is an earlier owner's, the region keeps what the disks still hold of those logs.

**Tests.** `LostFlushTest.aTrimmedLogIsReplayedThoughItsFailoverEndsBeforeTheSalvage` and the test after it.
