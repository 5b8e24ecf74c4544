package io.tallow.coordinator.placement;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;

/**
 * Keeps the number of copy sets small. A copy set is three disks that together hold some region, so
 * that losing just those three at once loses rows.
 *
 * <p>Every set of three has a fixed, arbitrary rank. Where the load leaves a choice, the disk that
 * completes the lowest-ranked set is taken. Any two disks thus nearly always get the same third,
 * with nothing to store. A disk still shares regions with all others, which all help to repair it.
 */
public final class CopySets {
  /** Fewer disks need nearly all of their sets to stay even. */
  private static final int FEWEST_DISKS = 8;

  private CopySets() {}

  public static boolean canBeFewAmong(int disks) {
    return disks >= FEWEST_DISKS;
  }

  /** The same in whatever order the disks are given. */
  public static long rank(List<String> others, String disk) {
    long sum = HashCommon.murmurHash3((long) disk.hashCode());
    for (String other : others) {
      sum += HashCommon.murmurHash3((long) other.hashCode());
    }
    return HashCommon.murmurHash3(sum);
  }
}
