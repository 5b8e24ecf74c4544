# After an accepted loss, a split on 0.5.0 dropped its parent's last rows

**Found** by reading, and repeated in the simulator with manifests that lack their flush mark.

**Cause.** A parent takes writes after its last flush. `LostSplits` gave a child the parent's log only if the child's manifest had a mark, which a storage node of 0.5.0 does not write.

**Fix.** A child also gets that log if its manifest is still the parent's. Its owner [skips the records that the manifest holds](an-accepted-loss-undid-a-delete.md).

**Cost.** An owner that still runs 0.5.0 skips nothing, so it can undo a correction, as it can in any other region.

**Still among the accepted losses.** The parent's last rows, if the child compacted on 0.5.0 before its first flush, since a replay could overwrite later values. A block's rows that are the first after the parent's last flush, since they look like flushed ones.

**Test.** `LostPromiseTest.soDoTheyUnderManifestsOfTheReleaseBefore`.
