package io.tallow.storage.config;

import io.tallow.engine.EngineMemory;
import java.util.Arrays;

/**
 * The parts of a storage node's heap. Each has a floor, and a percentage of what all the floors
 * leave, so together they are exactly the heap.
 */
public enum HeapShare {
  /** Charged to nothing: the node itself, messages on their way, and room for the collector. */
  RESERVE(32, 13),
  ROWS(24, 27),
  KEPT_SERIES(1, 3),
  SPARE_PAGES(0, 1),
  PAGES(4, 18),
  SUMMARIES(8, 7),
  LAST_VALUES(1, 2),
  SCANS(20, 14),
  REWRITES(24, 6),
  WRITES(12, 5),
  /** Acknowledged entries that the log's slowest replica lacks. */
  LOG_LAG(8, 3),
  /** Lent to the summaries while no object is being copied. */
  BACKUPS(16, 1);

  public static final long LEAST_HEAP = Arrays.stream(values()).mapToLong(each -> each.floor).sum();

  static {
    if (Arrays.stream(values()).mapToInt(each -> each.percent).sum() != 100) {
      throw new AssertionError("the shares do not add up to the heap");
    }
  }

  private final long floor;
  private final int percent;

  HeapShare(long floorMegabytes, int percent) {
    this.floor = floorMegabytes << 20;
    this.percent = percent;
  }

  public long of(long heap) {
    if (heap < LEAST_HEAP) {
      throw new IllegalArgumentException("a heap of " + heap + " bytes cannot be divided");
    }
    return floor + (heap - LEAST_HEAP) / 100 * percent;
  }

  public static EngineMemory ofEngine(long heap) {
    return new EngineMemory(
        ROWS.of(heap),
        KEPT_SERIES.of(heap),
        SPARE_PAGES.of(heap),
        PAGES.of(heap),
        SUMMARIES.of(heap) + BACKUPS.of(heap),
        LAST_VALUES.of(heap),
        SCANS.of(heap),
        REWRITES.of(heap));
  }

  /** Returns what regions and their schemas, which have no share of their own, can displace. */
  public static long ofCaches(long heap) {
    return PAGES.of(heap) + SUMMARIES.of(heap) + LAST_VALUES.of(heap);
  }
}
