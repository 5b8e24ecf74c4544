package io.tallow.sql.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Method;
import org.junit.jupiter.api.Test;

final class ForwardingBackendTest {
  /** A default that is not overridden would silently bypass the cluster within a transaction. */
  @Test
  void aBlockPassesOnEveryCallThatItDoesNotDeriveFromOthers() {
    assertThat(BlockBackend.class.getMethods())
        .filteredOn(Method::isDefault)
        .extracting(Method::getName)
        .containsExactlyInAnyOrder(
            "presentVersionOf",
            "expiryOf",
            "mayHideRows",
            "databaseOf",
            "nextTurn",
            "beforePassOver");
  }
}
