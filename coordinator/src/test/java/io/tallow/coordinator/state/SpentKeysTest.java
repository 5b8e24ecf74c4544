package io.tallow.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

final class SpentKeysTest {
  @Test
  void busyDatabasesForgetOnlyTheirOwnOldestKeys() {
    var keys = new SpentKeys(null);
    var quiet = new SpentKeys.Key("quiet", 1);
    keys.add(quiet);
    for (int database = 0; database < 12; database++) {
      for (int hash = 0; hash <= SpentKeys.MOST_OF_A_DATABASE; hash++) {
        keys.add(new SpentKeys.Key("busy" + database, hash));
      }
    }
    var restored = new SpentKeys(keys.image());

    assertThatThrownBy(() -> restored.requireUnused(quiet)).hasMessageContaining("not run again");
    assertThat(restored.image())
        .isEqualTo(keys.image())
        .noneMatch(each -> each.hashes().contains(0L));
    assertThat(restored.image().stream().mapToInt(each -> each.hashes().size()).sum())
        .isEqualTo(SpentKeys.MOST);
  }
}
