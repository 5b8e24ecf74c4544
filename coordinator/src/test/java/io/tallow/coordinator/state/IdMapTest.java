package io.tallow.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class IdMapTest {
  @Test
  void agreesWithATreeWhileItGrowsAndEmpties() {
    var random = new SplittableRandom(1);
    var map = new IdMap<Integer>();
    var tree = new TreeMap<Long, Integer>();
    for (int step = 0; step < 120_000; step++) {
      long id = random.nextLong(2000);
      if (step / 30_000 % 2 == 0 && random.nextInt(4) > 0) {
        map.put(id, step);
        tree.put(id, step);
      } else {
        map.remove(id);
        tree.remove(id);
      }
      if (step % 100 == 0) {
        assertThat(map.list(value -> value)).isEqualTo(List.copyOf(tree.values()));
        assertThat(map.size()).isEqualTo(tree.size());
      }
    }
  }
}
