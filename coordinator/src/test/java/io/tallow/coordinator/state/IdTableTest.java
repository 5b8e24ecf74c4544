package io.tallow.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class IdTableTest {
  @Test
  void agreesWithAHashMap() {
    var random = new SplittableRandom(1);
    var table = new IdTable<Integer>();
    Map<Long, Integer> expected = new HashMap<>();

    for (int step = 0; step < 20_000; step++) {
      long id = randomId(random);
      if (random.nextInt(8) == 0) {
        table.put(id, step);
        expected.put(id, step);
      } else {
        table.remove(id);
        expected.remove(id);
      }
      long asked = randomId(random);
      assertThat(table.get(asked)).isEqualTo(expected.get(asked));
    }
  }

  /** An accepted loss makes ids jump far ahead. */
  private static long randomId(SplittableRandom random) {
    return random.nextLong(50) + (random.nextBoolean() ? 1L << 40 : 0);
  }
}
