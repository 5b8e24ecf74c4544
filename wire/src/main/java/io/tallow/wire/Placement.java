package io.tallow.wire;

import java.util.List;

/**
 * The disk nodes that hold a region's objects (S14). Their boot ids do not matter here.
 *
 * <p>The first three are its regular disks, which hold everything. Any others are stand-ins for a
 * regular disk that is away, and hold only the objects that were written meanwhile.
 */
public record Placement(long version, List<NodeIdentity> disks) {
  public static final int MOST_REGULAR = 3;

  public static <T> List<T> regular(List<T> disks) {
    return disks.size() <= MOST_REGULAR ? disks : disks.subList(0, MOST_REGULAR);
  }

  public static <T> List<T> standIns(List<T> disks) {
    return disks.size() <= MOST_REGULAR ? List.of() : disks.subList(MOST_REGULAR, disks.size());
  }
}
