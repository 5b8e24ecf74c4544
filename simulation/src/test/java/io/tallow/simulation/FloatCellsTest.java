package io.tallow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.model.version.VersionRange;
import io.tallow.wire.AdminRequest;
import io.tallow.wire.Role;
import io.tallow.wire.StorageRequest;
import io.tallow.wire.simulated.Machine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Only a cluster whose nodes all know float cells may write them. */
final class FloatCellsTest {
  private static final VersionRange THIS = VersionRange.OF_THIS_BUILD;
  private static final VersionRange LAST = new VersionRange(THIS.oldest(), THIS.oldest());
  private static final String DATABASE = "south";

  private final Stage stage =
      new Stage(
          1, null, cluster -> cluster.machines().forEach(each -> cluster.install(each, LAST)));
  private final TextClient client = new TextClient(stage.world, stage.cluster);
  private final Set<Integer> batchVersions = new HashSet<>();
  private final List<Double> written = new ArrayList<>();

  @Test
  void theyBeginWithTheNewVersionAndComeBackFromTheLog() {
    stage.stopLoad();
    client.decide(null, "CREATE DATABASE south WITH (regions = 1)");
    stage
        .world
        .links()
        .observeWith((_, request, _, _) -> {
          if (request instanceof StorageRequest.Write write) {
            write.batches().forEach(batch -> batchVersions.add((int) batch.rows()[0]));
          }
        });
    for (Machine machine : stage.cluster.machines()) {
      stage.cluster.restartAs(machine, THIS);
      stage.world.runFor(Duration.ofSeconds(2));
    }
    writeByLineAndByInsert();
    assertThat(batchVersions).containsOnly(1);

    stage.await(stage.ask(new AdminRequest.RaiseVersion(THIS.newest())));
    stage.world.runFor(Duration.ofSeconds(5));
    batchVersions.clear();
    writeByLineAndByInsert();
    assertThat(batchVersions).containsOnly(3);

    stage.cluster.machines(Role.STORAGE).forEach(Machine::kill);
    stage.cluster.machines(Role.STORAGE).forEach(stage.cluster::bootIfDown);
    stage.world.runFor(Duration.ofSeconds(5));
    for (double value : written) {
      var rows = client.decide(DATABASE, "SELECT count(*) FROM t WHERE v = " + value).rows();
      assertThat(rows.integer(0, 0)).as("%s", value).isOne();
    }
  }

  private void writeByLineAndByInsert() {
    String line = "t v=%s %d".formatted(nextValue(), written.size());
    assertThat(client.untilDecided(() -> client.write(DATABASE, line)).error()).isEmpty();
    client.decide(
        DATABASE,
        "INSERT INTO t (v, time) VALUES (%s, '2020-01-0%d')"
            .formatted(nextValue(), written.size()));
  }

  private double nextValue() {
    written.add((double) (float) (7.3 + written.size()));
    return written.getLast();
  }
}
