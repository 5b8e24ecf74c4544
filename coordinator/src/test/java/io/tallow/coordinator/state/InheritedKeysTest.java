package io.tallow.coordinator.state;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;

/** A restore changes a database's id, which is part of the keys that its own tokens spend. */
class InheritedKeysTest {
  @Test
  void aTenantsKeyCountsInTheRestoredDatabaseAndInNoNamesake() {
    var keys = new SpentKeys(null);
    long hash = SpentKeys.Key.of("north", 7, "text").hash();
    new SpentKeys.Scoped("north", 7, List.of(hash)).inheritedBy(42).forEach(keys::add);

    assertThatThrownBy(() -> keys.requireNotInherited("north", 42, "text"))
        .hasMessageContaining("was not run again");
    assertThatCode(
            () -> {
              keys.requireNotInherited("north", 42, "other");
              keys.requireNotInherited("north", 43, "text");
              keys.requireNotInherited("nor", 42, "text");
            })
        .doesNotThrowAnyException();
  }
}
