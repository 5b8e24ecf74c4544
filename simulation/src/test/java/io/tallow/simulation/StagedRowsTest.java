package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.wire.Role;
import io.tallow.wire.simulated.Machine;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** The leader drops the staged rows of a silent gateway, and their block must then fail (S19). */
final class StagedRowsTest extends SqlStage {
  @Test
  void aTableThatWasDiscardedIsNotMadeAfresh() {
    Machine gateway = stage.cluster.machines(Role.GATEWAY).getFirst();
    var patient = new TextClient(stage.world, stage.cluster, gateway);
    patient.waitUpTo(Duration.ofMinutes(2));
    Function<String, TextClient.Answer> session = patient.connect(DATABASE);
    for (String statement :
        List.of(
            "BEGIN",
            "CREATE TABLE assets (id BIGINT PRIMARY KEY)",
            "INSERT INTO assets VALUES (1)",
            "ALTER TABLE assets ADD rated BIGINT")) {
      assertThat(session.apply(statement).error()).isEmpty();
    }
    List.of(Role.values()).forEach(role -> stage.cut(List.of(gateway), role));
    stage.world.runFor(Duration.ofSeconds(40));
    stage.world.schedule(Duration.ofSeconds(30), stage.world.links()::heal);

    assertThat(session.apply("INSERT INTO assets VALUES (2, 0)").error()).contains("discarded");
    var _ = session.apply("COMMIT");
    assertThat(errorOf("SELECT * FROM assets")).contains("does not exist");
  }
}
