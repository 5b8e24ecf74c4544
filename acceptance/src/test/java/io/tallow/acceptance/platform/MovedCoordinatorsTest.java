package io.tallow.acceptance.platform;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.check.cluster.LocalCluster;
import io.tallow.client.Folders;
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
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Coordinators come to have other addresses than the nodes were given. */
@Timeout(600)
class MovedCoordinatorsTest {
  private static final Duration LIMIT = Duration.ofMinutes(2);
  private static final int OLD = 3;
  private static final int NEW = 20;

  @TempDir Path top;
  private int port;
  private LocalCluster cluster;
  private final List<Process> elsewhere = new ArrayList<>();

  @BeforeEach
  void start() throws IOException {
    port = Ports.freeRange(NEW + 6);
    cluster = LocalCluster.attach(top.resolve("own"));
    cluster.run("up", "--memory=3g", "--port=" + port, "--disk=1", "--storage=1");
    cluster.client().execute(null, "CREATE DATABASE north");
    cluster.client().store("north", "old,k=a v=1 1");
  }

  @AfterEach
  void stop() throws Exception {
    stopThoseElsewhere();
    cluster.blackOut();
  }

  @Test
  void anEmptiedNodeAndTheCommandsFindThemThroughTheirHostsOtherNodes() throws IOException {
    move(0, 1, 2);

    cluster.kill("storage-1");
    Folders.delete(cluster.folder().resolve("nodes/storage-1"));
    cluster.run("restart", "storage-1");

    awaitRows();
    awaitAllUp();
    assertThat(cluster.run("status")).contains("Regions:").doesNotContain("No leader");
  }

  @Test
  void anEmptiedNodeTakesTheWordOfTheOneThatStayed() throws IOException {
    move(1, 2);

    emptyWithoutNotes("storage-1");

    awaitRows();
    awaitAllUp();
  }

  @Test
  void anEmptiedCoordinatorFindsTheTwoThatMoved() throws IOException {
    move(1, 2);

    cluster.kill("coordinator-1");
    Folders.delete(cluster.folder().resolve("nodes/coordinator-1"));
    cluster.run("restart", "coordinator-1");

    awaitReady(port + OLD);
    awaitAllUp();
  }

  @Test
  void copiesOfThemLeaveTheOriginalsNodesAlone() throws Exception {
    cluster.down();
    for (int i = 1; i <= 3; i++) {
      Path original = cluster.folder().resolve("nodes/coordinator-" + i);
      Programs.run(List.of("cp", "-r", original.toString(), top.toString()));
    }
    cluster.run("up");
    cluster.client().store("north", "old,k=b v=1 1\nnew,k=a v=1 1");

    for (int i = 0; i < 3; i++) {
      startElsewhere(i, portsFrom(NEW));
    }
    awaitReady(port + NEW);
    // Several of the periods in which a disk node asks what it may delete.
    Pause.sleep(Duration.ofSeconds(10));
    stopThoseElsewhere();
    cluster.down();
    cluster.run("up");

    assertThat(cluster.client().execute("north", "SELECT count(*) FROM old").integer(0, 0))
        .isEqualTo(2);
    assertThat(cluster.client().execute("north", "SELECT count(*) FROM new").integer(0, 0))
        .isEqualTo(1);
  }

  private void move(int... positions) throws IOException {
    int[] ports = portsFrom(OLD);
    for (int i : positions) {
      cluster.kill("coordinator-" + (i + 1));
      ports[i] = portsFrom(NEW)[i];
      startElsewhere(i, ports);
      awaitReady(ports[i]);
      awaitAllUp();
    }
  }

  /**
   * As if the coordinator that stayed had led throughout. The only other writer of notes is down.
   */
  private void emptyWithoutNotes(String name) throws IOException {
    cluster.kill(name);
    cluster.kill("disk-1");
    Files.deleteIfExists(cluster.folder().resolve("nodes/disk-1/moved-leader.json"));
    Path data = cluster.folder().resolve("nodes").resolve(name);
    Folders.delete(data);
    cluster.run("restart", name);
    Pause.until("its label", LIMIT, () -> Files.exists(data.resolve("node.properties")));
    cluster.run("restart", "disk-1");
  }

  private void awaitRows() throws IOException {
    Pause.until(
        "its rows",
        LIMIT,
        () -> cluster.client().execute("north", "SELECT count(*) FROM old").integer(0, 0) == 1);
  }

  private int[] portsFrom(int offset) {
    return new int[] {port + offset, port + offset + 2, port + offset + 4};
  }

  private void startElsewhere(int position, int[] ports) throws IOException {
    String name = "coordinator-" + (position + 1);
    elsewhere.add(
        Tallow.start(
            top.resolve(name + ".log"),
            "server",
            "--role=coordinator",
            "--dir=" + top.resolve(name),
            "--host=host-" + (position + 1),
            "--copies=1",
            "--port=" + ports[position],
            Arrays.stream(ports)
                .mapToObj(number -> "127.0.0.1:" + number)
                .collect(Collectors.joining(",", "--coordinators=", ""))));
  }

  private void stopThoseElsewhere() throws InterruptedException {
    for (Process process : elsewhere) {
      process.destroyForcibly().waitFor();
    }
  }

  private static void awaitReady(int internalPort) throws IOException {
    var node = new TallowClient(URI.create("http://127.0.0.1:" + internalPort));
    Pause.until("the node at " + internalPort, LIMIT, () -> node.get("/ready").succeeded());
  }

  private void awaitAllUp() throws IOException {
    String up = "SELECT count(*) FROM system.nodes WHERE state = 'up'";
    Pause.until("all nodes", LIMIT, () -> cluster.client().execute(null, up).integer(0, 0) == 6);
  }
}
