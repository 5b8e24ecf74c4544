package io.tallow.disk.object;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.ObjectName;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class ObjectNamesTest {
  @Test
  void actsAsASortedSetWhoseDigestDependsOnlyOnItsNames() {
    var random = new Random(1);
    var names = new ObjectNames();
    var expected = new TreeSet<ObjectName>();
    for (int step = 0; step < 2000; step++) {
      var name = new ObjectName(random.nextInt(4), random.nextInt(10));
      long before = names.digest();
      boolean adds = random.nextBoolean();
      boolean changes = adds ? expected.add(name) : expected.remove(name);

      assertThat(adds ? names.add(name) : names.remove(name)).isEqualTo(changes);
      assertThat(names.contains(name)).isEqualTo(adds);
      assertThat(List.copyOf(names)).isEqualTo(List.copyOf(expected));
      assertThat(names.digest() != before).isEqualTo(changes);
      var copy = new ObjectNames();
      copy.addAll(expected.reversed());
      assertThat(copy.digest()).isEqualTo(names.digest());
    }
  }
}
