package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.Role;
import io.tallow.wire.simulated.Links;
import io.tallow.wire.simulated.Machine;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A unique index turns some plain writes into upserts, also at a gateway that lags (S5). */
final class NewUniqueColumnTest extends SqlStage {
  @Test
  void onConflictFindsItAtALaggingGateway() {
    run("CREATE TABLE farms (id SERIAL PRIMARY KEY, name TEXT, kw BIGINT)");
    stage.world.runFor(Duration.ofSeconds(1));
    Machine laggard = stage.cluster.machines(Role.GATEWAY).getLast();
    Links links = stage.world.links();
    links.allowRelays(false);
    for (Machine coordinator : stage.cluster.machines(Role.COORDINATOR)) {
      links.impair(coordinator.address(), laggard.address(), Duration.ofMillis(300), 0);
    }

    runAt(stage.cluster.machines(Role.GATEWAY).getFirst(), "ALTER TABLE farms ADD UNIQUE (name)");
    runAt(
        laggard,
        "INSERT INTO farms (name, kw) VALUES ('a', 1) ON CONFLICT (name) DO UPDATE SET kw = EXCLUDED.kw");

    assertThat(count("farms")).isOne();
  }

  private void runAt(Machine gateway, String statement) {
    var local = new TextClient(stage.world, stage.cluster, gateway);
    assertThat(local.untilDecided(() -> local.sql(DATABASE, statement)).error()).isEmpty();
  }
}
