package io.tallow.wire;

import io.tallow.model.version.Since;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A disk node's report on itself.
 *
 * @param slow a sync has lately taken over a second
 * @param caughtUp since its start it has compared all its duties with its peers, and lacks nothing
 * @param missingCopies the objects and log segments that it knows it lacks, or holds damaged
 * @param regionFolders how many regions it holds objects of; a drained node has none
 * @param awaitingRoom some of the regions whose third copies it has no room for
 * @param repairedMiss the latest {@link DiskDuties#latestMiss} since which it has checked its
 *     copies
 * @param keptFreeBytes how much of the free space repair leaves to writes
 */
public record DiskHealth(
    boolean slow,
    boolean caughtUp,
    int missingCopies,
    int regionFolders,
    long freeBytes,
    @Since(value = 5, hint = true) @Nullable List<Long> awaitingRoom,
    @Since(value = 5, hint = true) long repairedMiss,
    @Since(value = 5, hint = true) long keptFreeBytes) {
  public DiskHealth(
      boolean slow, boolean caughtUp, int missingCopies, int regionFolders, long freeBytes) {
    this(slow, caughtUp, missingCopies, regionFolders, freeBytes, null, Long.MAX_VALUE, 0);
  }

  public DiskHealth withFreeBytes(long bytes) {
    return new DiskHealth(
        slow,
        caughtUp,
        missingCopies,
        regionFolders,
        bytes,
        awaitingRoom,
        repairedMiss,
        keptFreeBytes);
  }
}
