package io.tallow.coordinator.procedures;

import io.tallow.model.ErrorCode;
import io.tallow.model.KeyRange;
import io.tallow.model.TallowException;
import java.util.List;

/** Chooses where to cut a key range. */
final class SplitPoint {
  private static final long HIGH_HALF = 0xFFFF_FFFF_0000_0000L;

  private SplitPoint() {}

  /**
   * Cuts near the median of the sampled keys. It cuts between first-tag values, so that a farm
   * stays in one region, unless one farm holds most of the rows.
   */
  static List<KeyRange> halves(KeyRange range, List<Long> sample) {
    if (range.first() == range.last()) {
      throw new TallowException(ErrorCode.INVALID_VALUE, "a region of one key cannot be split");
    }
    List<Long> keys = sample.stream().filter(range::contains).sorted().toList();
    long cut = keys.isEmpty() ? range.middle() : keys.get(keys.size() / 2);
    long between = cut & HIGH_HALF;
    if (keys.isEmpty() || keys.get(keys.size() / 4) < between) {
      cut = between > range.first() ? between : cut;
    } else if ((keys.get(keys.size() * 3 / 4) & HIGH_HALF) > between) {
      cut = between + (1L << 32);
    }
    cut = Math.max(cut, range.first() + 1);
    return List.of(new KeyRange(range.first(), cut - 1), new KeyRange(cut, range.last()));
  }
}
