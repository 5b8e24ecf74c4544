package io.tallow.acceptance.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallow.check.cluster.LocalCluster;
import io.tallow.client.Pause;
import io.tallow.client.Ports;
import io.tallow.client.Programs;
import io.tallow.client.TallowClient;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;

/**
 * A gateway or a leader of 0.5.0 works by its own release's rules, some of which lose writes. So
 * one that starts after the upgrade's checks must get no such work.
 */
@Timeout(300)
@EnabledIfEnvironmentVariable(named = "TALLOW_V5", matches = ".+")
class LateNodesTest {
  private static final Duration LIMIT = Duration.ofSeconds(60);
  private static final List<String> COORDINATORS =
      List.of("coordinator-1", "coordinator-2", "coordinator-3");

  @TempDir Path folder;
  private final String older = System.getenv("TALLOW_V5");
  private final List<Process> byHand = new ArrayList<>();
  private LocalCluster cluster;
  private TallowClient late;
  private int port;

  @BeforeEach
  void startTheOlderRelease() throws IOException {
    port = Ports.freeRange(30);
    cluster = LocalCluster.attach(folder);
    late = new TallowClient(URI.create("http://127.0.0.1:" + (port + 25)));
    runOlder("up", "--port=" + port, "--memory=3g", "--disk=1", "--storage=1");
    cluster.client().execute(null, "CREATE DATABASE north");
    cluster.client().store("north", "t n=1i");
  }

  @AfterEach
  void stop() throws IOException {
    byHand.forEach(node -> node.destroyForcibly().onExit().join());
    cluster.blackOut();
  }

  @Test
  void aGatewayThatMissedTheUpgradeServesNoTable() throws IOException {
    upgrade();
    startGateway(List.of(older));
    awaitRefusalOf("late");
    awaitListening();

    assertThat(late.sql("north", "SELECT n FROM t").status()).isEqualTo(503);
    assertThatThrownBy(() -> cluster.run("version", "--turn-on"))
        .hasMessageContaining("late runs release 0.5.0");

    byHand.getFirst().destroyForcibly().onExit().join();
    Pause.sleep(Duration.ofSeconds(6));
    assertThat(cluster.run("version", "--turn-on")).contains("runs at version 7");
  }

  @Test
  @EnabledIfEnvironmentVariable(named = "TALLOW_V51", matches = ".+")
  void aGatewayCanStillGoBackOneRelease() throws IOException {
    upgrade();
    startGateway(List.of(System.getenv("TALLOW_V51")));
    awaitListening();

    assertThat(late.execute("north", "SELECT n FROM t").integer(0, 0)).isEqualTo(1);
  }

  @Test
  void aCoordinatorThatMissedTheUpgradeIsNeverElected() throws IOException {
    upgrade();
    String last = COORDINATORS.getLast();
    cluster.kill(last);
    start(
        List.of(older),
        "--role=coordinator",
        "--name=" + last,
        "--host=host-3",
        "--copies=1",
        "--dir=" + folder.resolve("nodes/" + last),
        "--port=" + (port + 7));
    awaitRefusalOf(last);
    // Until it has heard both peers it takes no entry, and the changes below need it to.
    var page = new TallowClient(URI.create("http://127.0.0.1:" + (port + 7)));
    Pause.until("it follows the leader", LIMIT, () -> page.get("/ready").succeeded());
    Pause.sleep(Duration.ofSeconds(3));

    for (int election = 0; election < 2; election++) {
      String leader = leader();
      assertThat(leader).isNotEqualTo(last);
      // The paused follower falls behind, so only the older coordinator could win.
      String follower = COORDINATORS.get(leader.equals(COORDINATORS.getFirst()) ? 1 : 0);
      cluster.pause(follower);
      cluster.client().execute("north", "ALTER TABLE t ADD c" + election + " BIGINT");
      cluster.pause(leader);
      cluster.resume(follower);
      Pause.sleep(Duration.ofSeconds(3));
      cluster.resume(leader);
    }
    assertThat(leader()).isNotEqualTo(last);
  }

  @Test
  void aFolderThatHasJoinedBeforeStaysOutOfAClusterThatWentBack() throws IOException {
    upgrade();
    Process gateway = startGateway(Programs.tallow(List.of()));
    Pause.until("it has joined", LIMIT, () -> Files.exists(folder.resolve("late/joined-7")));
    gateway.destroyForcibly().onExit().join();
    cluster.down();
    runOlder("up");

    Process again = startGateway(Programs.tallow(List.of()));
    Pause.until("the node stops", LIMIT, () -> !again.isAlive());
    assertThat(log()).content().contains("release 0.5.0 runs on");
  }

  /** A node that meets 0.5.0 before its own check has passed would stop. */
  private void upgrade() throws IOException {
    cluster.down();
    cluster.up();
    for (var node : cluster.file().nodes()) {
      Path note = folder.resolve("nodes/" + node.name() + "/joined-7");
      Pause.until(node.name() + " has joined", LIMIT, () -> Files.exists(note));
    }
  }

  private void awaitListening() throws IOException {
    Pause.until("it listens", LIMIT, () -> Files.readString(log()).contains("is listening"));
  }

  private Path log() {
    return folder.resolve("late.log");
  }

  private String leader() throws IOException {
    return cluster
        .client()
        .execute(null, "SELECT node FROM system.nodes WHERE is_leader")
        .text(0, 0);
  }

  private void awaitRefusalOf(String node) throws IOException {
    Pause.until(
        "the leader refuses " + node,
        LIMIT,
        () -> {
          for (String coordinator : COORDINATORS) {
            Path log = folder.resolve("logs/" + coordinator + ".log");
            if (Files.readString(log).contains(node + " runs release 0.5.0")) {
              return true;
            }
          }
          return false;
        });
  }

  private void runOlder(String... arguments) throws IOException {
    var command = new ArrayList<>(List.of(older, "cluster"));
    command.addAll(List.of(arguments));
    command.add("--dir=" + folder);
    Programs.run(command);
  }

  private Process startGateway(List<String> launcher) throws IOException {
    String dir = "--dir=" + folder.resolve("late");
    return start(launcher, "--role=gateway", "--name=late", dir, "--port=" + (port + 25));
  }

  /** By hand, since {@code cluster restart} never moves a node to an older release. */
  private Process start(List<String> launcher, String... options) throws IOException {
    var command = new ArrayList<>(launcher);
    command.add("server");
    command.addAll(List.of(options));
    command.add(
        "--coordinators=127.0.0.1:%d,127.0.0.1:%d,127.0.0.1:%d"
            .formatted(port + 3, port + 5, port + 7));
    var builder =
        new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(log().toFile());
    builder.environment().put("TALLOW_JAVA_OPTIONS", "-Xmx400m");
    byHand.add(builder.start());
    return byHand.getLast();
  }
}
