package io.tallow.coordinator.procedures;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallow.model.KeyRange;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class SplitPointTest {
  private static long key(int farm, int device) {
    return ((long) farm << 32) + device;
  }

  private static long cut(KeyRange range, Long... keys) {
    return SplitPoint.halves(range, List.of(keys)).getLast().first();
  }

  @Test
  void cutsBetweenFarmsWhenItCan() {
    assertThat(cut(KeyRange.ALL, key(-7, 1), key(2, 5), key(3, 8), key(9, 1))).isEqualTo(key(3, 0));
    assertThat(cut(KeyRange.ALL, key(3, 1), key(3, 5), key(3, 8), key(9, 1))).isEqualTo(key(4, 0));
    assertThat(cut(KeyRange.ALL)).isZero();
  }

  @Test
  void cutsInsideAFarmThatHoldsNearlyEverything() {
    assertThat(cut(KeyRange.ALL, key(3, 1), key(3, 5), key(3, 8), key(3, 9))).isEqualTo(key(3, 8));
  }

  @Test
  void halvesAreNeverEmptyAndCoverTheRange() {
    SplittableRandom random = new SplittableRandom(1);
    for (int i = 0; i < 20_000; i++) {
      long first = Math.min(random.nextLong(), Long.MAX_VALUE - 1);
      long width = Math.max(1, random.nextLong() >>> random.nextInt(1, 64));
      KeyRange range = new KeyRange(first, first + width < first ? Long.MAX_VALUE : first + width);
      List<Long> keys =
          random.longs(random.nextInt(6), range.first(), range.last()).boxed().toList();

      List<KeyRange> halves = SplitPoint.halves(range, keys);

      long cut = halves.getLast().first();
      assertThat(cut).isGreaterThan(range.first()).isLessThanOrEqualTo(range.last());
      assertThat(halves)
          .containsExactly(new KeyRange(range.first(), cut - 1), new KeyRange(cut, range.last()));
    }
  }

  @Test
  void refusesARangeOfOneKey() {
    assertThatThrownBy(() -> cut(new KeyRange(5, 5))).hasMessageContaining("one key");
  }
}
