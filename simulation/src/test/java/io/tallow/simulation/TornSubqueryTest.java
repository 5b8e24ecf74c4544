package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.Role;
import io.tallow.wire.simulated.Machine;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A correction stores no value that its subquery's table never had (S20). */
final class TornSubqueryTest extends SqlStage {
  /** Each write replaces the lowest value by the next number, so the spread is always 11. */
  @Test
  void anOwnerThatIsTooFarForASnapshotIsReadAsOfTheSameMoment() {
    run(
        "CREATE TABLE ring (id BIGINT PRIMARY KEY, n BIGINT) WITH (regions = 6)",
        "INSERT INTO ring SELECT g, g FROM generate_series(0, 11) g",
        "CREATE TABLE readings (id BIGINT PRIMARY KEY, spread BIGINT)",
        "INSERT INTO readings (id) VALUES (1)");
    List<Machine> gateways = stage.cluster.machines(Role.GATEWAY);
    var reader = new TextClient(stage.world, stage.cluster, gateways.getFirst());
    var writer = new TextClient(stage.world, stage.cluster, gateways.getLast());
    Machine far = stage.cluster.machines(Role.STORAGE).getFirst();
    stage
        .world
        .links()
        .impair(gateways.getFirst().address(), far.address(), Duration.ofMillis(300), 0);

    int n = 12;
    for (int round = 0; round < 10; round++) {
      var update =
          reader.sql(
              DATABASE,
              "UPDATE readings SET spread = (SELECT least(max(n) - min(n), 12) FROM ring)");
      for (; !update.isDone(); n++) {
        String write = "INSERT INTO ring VALUES (%d, %d)".formatted(n % 12, n);
        assertThat(stage.await(writer.sql(DATABASE, write)).error()).isEmpty();
      }
      assertThat(rows("SELECT spread FROM readings WHERE spread <> 11")).isEmpty();
    }

    String again = "UPDATE readings SET spread = (SELECT max(n) - min(n) FROM ring)";
    assertThat(stage.await(reader.sql(DATABASE, again)).error()).isEmpty();
    assertThat(count("readings WHERE spread = 11")).isOne();
  }
}
