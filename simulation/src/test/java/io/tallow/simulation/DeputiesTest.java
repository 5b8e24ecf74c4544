package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.version.VersionRange;
import io.tallow.wire.Role;
import io.tallow.wire.simulated.Machine;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Who talks to the leader for a cell. */
final class DeputiesTest {
  private static Stage withADeputy(long seed) {
    Stage stage = new Stage(seed, null, cluster -> cluster.deputiesAlways = true);
    stage.world.runFor(Duration.ofSeconds(2));
    return stage;
  }

  private static List<Machine> deputies(Stage stage) {
    return stage.cluster.machines(Role.STORAGE).stream()
        .map(stage.cluster::deputyOf)
        .distinct()
        .toList();
  }

  @Test
  void aSingleCellHasNone() {
    Stage stage = new Stage(1, null, cluster -> cluster.deputiesAlways = false);
    stage.world.runFor(Duration.ofSeconds(2));

    assertThat(deputies(stage)).containsOnlyNulls();
  }

  @Test
  void thereIsNoneAtVersionFive() {
    Stage stage =
        new Stage(
            1,
            null,
            cluster -> {
              cluster.deputiesAlways = true;
              cluster.install(cluster.machines(Role.COORDINATOR).getLast(), new VersionRange(5, 5));
            });
    stage.world.runFor(Duration.ofSeconds(2));

    assertThat(deputies(stage)).containsOnlyNulls();
  }

  @Test
  void aSilentDeputyIsReplaced() {
    Stage stage = withADeputy(1);
    assertThat(deputies(stage)).hasSize(1).doesNotContainNull();
    Machine first = deputies(stage).getFirst();

    first.losePower();
    stage.world.runFor(Duration.ofMillis(1500));

    assertThat(deputies(stage)).hasSize(1).doesNotContainNull().doesNotContain(first);
  }
}
