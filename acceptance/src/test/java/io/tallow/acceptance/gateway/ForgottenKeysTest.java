package io.tallow.acceptance.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.check.cluster.ClusterShape;
import io.tallow.check.cluster.LocalCluster;
import io.tallow.client.Pause;
import io.tallow.client.Reply;
import io.tallow.client.TallowClient;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

class ForgottenKeysTest {
  private static final String TRUNCATION = "TRUNCATE masts PURGE";

  @Test
  void aRepeatThatOutlastsItsKeyDoesNotRunAgain() throws IOException {
    assertALateRepeatIsRefused(TallowClient::withNewKey);
  }

  @Test
  void norDoesOneThatAProxyHasHeld() throws IOException {
    assertALateRepeatIsRefused(
        client -> client.withHeader("Idempotency-Key", "held").withHeader("Tallow-Key-Age", "300"));
  }

  private static void assertALateRepeatIsRefused(UnaryOperator<TallowClient> addKey)
      throws IOException {
    List<String> prefix = List.of("env", "TALLOW_KEEP_RESULTS=2s");
    try (var cluster = LocalCluster.start(new ClusterShape(1, 1, 1, 1, 1), 0, prefix)) {
      TallowClient client = cluster.client();
      TallowClient.retrying(() -> client.sql(null, "CREATE DATABASE IF NOT EXISTS north"))
          .orThrow();
      client.store("north", "masts v=1 1");
      TallowClient keyed = addKey.apply(client);
      keyed.sql("north", TRUNCATION);
      Pause.until(
          "every result to be forgotten",
          Duration.ofMinutes(2),
          () -> client.execute(null, "SELECT id FROM system.procedures").size() == 0);
      client.store("north", "masts v=2 2");

      Reply repeat = keyed.sql("north", TRUNCATION);

      assertThat(client.execute("north", "SELECT v FROM masts WHERE v = 2").size()).isOne();
      assertThat(repeat.status()).isEqualTo(409);
      assertThat(repeat.error()).contains("may have taken effect");
    }
  }
}
