package io.tallow.coordinator.state;

import java.util.Arrays;
import java.util.List;

/**
 * The regions on one disk, in the order of their ids, and the versions of their placements. Reading
 * them touches no region.
 */
public final class PlacedRegions {
  private long[] ids;
  private long[] versions;
  private int size;
  private long changes;
  private long additions;

  PlacedRegions(List<Region> inOrder) {
    ids = inOrder.stream().mapToLong(Region::id).toArray();
    versions = inOrder.stream().mapToLong(region -> region.contents().placementVersion()).toArray();
    size = ids.length;
  }

  public int size() {
    return size;
  }

  /** Rises whenever a region comes, goes or gets another placement. */
  public long changes() {
    return changes;
  }

  /** Rises whenever a region goes or gets another placement. */
  public long removals() {
    return changes - additions;
  }

  public long id(int position) {
    return ids[position];
  }

  public long placementVersion(int position) {
    return versions[position];
  }

  public boolean contains(long id) {
    return search(id) >= 0;
  }

  void add(Region region) {
    remove(region.id());
    if (size == ids.length) {
      ids = Arrays.copyOf(ids, size + 1 + size / 4);
      versions = Arrays.copyOf(versions, ids.length);
    }
    int at = -search(region.id()) - 1;
    shift(at, at + 1);
    additions++;
    ids[at] = region.id();
    versions[at] = region.contents().placementVersion();
  }

  void remove(long id) {
    int at = search(id);
    if (at >= 0) {
      shift(at + 1, at);
    }
  }

  private void shift(int from, int to) {
    System.arraycopy(ids, from, ids, to, size - from);
    System.arraycopy(versions, from, versions, to, size - from);
    size += to - from;
    changes++;
  }

  private int search(long id) {
    return Arrays.binarySearch(ids, 0, size, id);
  }
}
