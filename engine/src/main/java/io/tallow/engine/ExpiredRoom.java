package io.tallow.engine;

import io.tallow.engine.object.Manifest;
import io.tallow.engine.object.StoredObject;
import io.tallow.engine.series.Extent;

/**
 * Tells when expiry gives enough room back for its steps to use the last room of full disks. Those
 * steps are a flush of late rows, the storing and sealing of a view's buckets, and a compaction.
 */
final class ExpiredRoom {
  /** Of an object's span of time. Its rows are taken to be spread evenly over that. */
  private static final double LEAST_SHARE = 0.25;

  private ExpiredRoom() {}

  /**
   * Whether deleting the rows before one time frees much more than deleting those before another.
   */
  static boolean growsBetween(Manifest manifest, long earlier, long later) {
    return manifest.objects().stream()
        .map(StoredObject::extent)
        .anyMatch(each ->
            (earlier <= each.maxTime() && each.maxTime() < later)
                || shareBefore(each, later) - shareBefore(each, earlier) >= LEAST_SHARE);
  }

  static boolean isMuchOf(StoredObject object, long oldestLive) {
    return shareBefore(object.extent(), oldestLive) >= LEAST_SHARE;
  }

  private static double shareBefore(Extent extent, long time) {
    if (time > extent.maxTime()) {
      return 1;
    }
    double span = (double) extent.maxTime() - extent.minTime() + 1;
    return Math.max(0, ((double) time - extent.minTime()) / span);
  }
}
