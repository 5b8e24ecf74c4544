package io.tallow.model.expression;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SelectorTest {

  @Test
  void itFindsWhatSortingWouldInAnyOrderOfSearches() {
    var random = new Random(1);
    for (int round = 0; round < 500; round++) {
      long[] choices = random.longs(1 + random.nextInt(1 << random.nextInt(10))).toArray();
      long[] keys =
          random
              .ints(1 + random.nextInt(300), 0, choices.length)
              .mapToLong(i -> choices[i])
              .toArray();
      long[] sorted = Arrays.stream(keys).sorted().toArray();
      var selector = new Selector(round % 5 == 0 ? sorted.clone() : keys, keys.length);
      for (int search = 0, position = 0; search < 20; search++) {
        position =
            (position + (random.nextBoolean() ? 1 : random.nextInt(keys.length))) % keys.length;
        assertThat(selector.keyAt(position)).isEqualTo(sorted[position]);
      }
    }
  }
}
