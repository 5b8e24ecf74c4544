package io.tallow.acceptance.platform;

import static io.tallow.acceptance.platform.Tallow.refusal;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tallow.check.cluster.ClusterShape;
import io.tallow.check.cluster.LocalCluster;
import io.tallow.client.Pause;
import io.tallow.client.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Three guards keep disk nodes from deleting rows because coordinators lost the catalog. */
@Timeout(300)
class LastCatalogTest {
  private static final List<String> COORDINATORS =
      List.of("coordinator-1", "coordinator-2", "coordinator-3");

  @TempDir Path folder;
  private LocalCluster cluster;

  @BeforeEach
  void start() throws IOException {
    cluster =
        LocalCluster.start(
            new ClusterShape(3, 3, 1, 1, 3), folder.resolve("cluster"), Ports.freeRange(20));
    cluster.client().execute(null, "CREATE DATABASE fleet");
    cluster.client().store("fleet", "kept,farm=a power=1.5 1\n");
  }

  @AfterEach
  void stop() throws IOException {
    cluster.close();
  }

  @Test
  void replacingStopsShortOfTheLastCopy() throws IOException {
    cluster.kill("coordinator-1", "coordinator-3");
    assertThat(refusal("cluster", "replace", "coordinator-2", "--dir", cluster.folder()))
        .contains("only copy");
  }

  @Test
  void theClustersIdDoesNotOutliveItsLog() throws IOException {
    cluster.kill("coordinator-3");
    for (String name : COORDINATORS.subList(0, 2)) {
      cluster.kill(name);
      Files.move(data(name), folder.resolve(name));
      cluster.restart(name);
    }
    assertThat(data("coordinator-2").resolve("node.properties")).doesNotExist();

    cluster.restart("coordinator-3");
    cluster.up();
    assertThat(count("kept")).isOne();
  }

  @Test
  void coordinatorsThatAllHaveOlderFoldersStopUntilTheLossIsAccepted() throws Exception {
    cluster.down();
    for (String name : COORDINATORS) {
      assertThat(
              new ProcessBuilder("cp", "-a", data(name).toString(), folder.toString())
                  .start()
                  .waitFor())
          .isZero();
    }
    cluster.up();
    cluster.client().store("fleet", "kept,farm=a power=2.5 2\nlater,farm=a power=1 1\n");
    cluster.client().post("/admin/flush?db=fleet", new byte[0]).orThrow();
    cluster.down();
    for (String name : COORDINATORS) {
      Files.move(data(name), folder.resolve(name + ".latest"));
      Files.move(folder.resolve(name), data(name));
    }

    var _ = catchThrowable(cluster::up);
    Pause.until(
        "all coordinators to find themselves outdated",
        Duration.ofMinutes(1),
        () -> COORDINATORS.stream().allMatch(name -> Files.exists(data(name).resolve("outdated"))));

    cluster.down();
    for (String name : COORDINATORS) {
      Files.move(data(name).resolve("outdated"), data(name).resolve("accept-loss"));
    }
    cluster.up();
    assertThat(count("kept")).isEqualTo(2);
  }

  private long count(String table) throws IOException {
    return cluster.client().sql("fleet", "SELECT count(*) FROM " + table).rows().integer(0, 0);
  }

  private Path data(String name) {
    return cluster.folder().resolve("nodes").resolve(name);
  }
}
