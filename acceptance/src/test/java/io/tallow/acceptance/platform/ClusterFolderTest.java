package io.tallow.acceptance.platform;

import static io.tallow.acceptance.platform.Tallow.refusal;
import static io.tallow.acceptance.platform.Tallow.run;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallow.check.cluster.LocalCluster;
import io.tallow.client.ClusterFile;
import io.tallow.client.Folders;
import io.tallow.client.Pause;
import io.tallow.client.Ports;
import io.tallow.client.Programs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The commands on a folder go by what really runs, not by what its path or its file says. */
@Timeout(400)
class ClusterFolderTest {
  private static final Duration LIMIT = Duration.ofMinutes(2);

  @TempDir Path top;
  private int port;
  private final List<ProcessHandle> started = new ArrayList<>();
  private final List<LocalCluster> clusters = new ArrayList<>();

  @BeforeEach
  void choosePorts() throws IOException {
    port = Ports.freeRange(24);
  }

  @AfterEach
  void stop() throws IOException {
    started.forEach(ProcessHandle::destroyForcibly);
    for (LocalCluster cluster : clusters) {
      cluster.blackOut();
    }
  }

  @Test
  void nodesAreFoundThroughLinksAndWithoutARecord() throws IOException {
    Path device = Files.createDirectory(top.resolve("device"));
    Path mounted = Files.createDirectories(top.resolve("own/nodes")).resolve("disk-1");
    Files.createSymbolicLink(mounted, device);
    LocalCluster cluster = up("own", "--disk=3");
    Path link = Files.createSymbolicLink(top.resolve("own-link"), cluster.folder());
    long before = cluster.file().node("disk-1").pid();

    run("cluster", "replace", "disk-1", "--dir", link);
    assertThat(ProcessHandle.of(before).flatMap(process -> process.info().command())).isEmpty();
    assertThat(mounted.toRealPath()).as("it stays on its device").isEqualTo(device.toRealPath());
    assertThat(device).isDirectoryContaining("glob:**/replaced-*");

    // As if the disk had been full when the node was started.
    Path file = cluster.folder().resolve(ClusterFile.NAME);
    String recorded = Files.readString(file);
    Files.writeString(
        file,
        recorded.replace(
            "\"pid\" : " + cluster.file().node("storage-1").pid() + ",", "\"pid\" : 0,"));
    assertThat(cluster.file().node("storage-1").pid()).isZero();
    run("cluster", "down", "--dir", link);
    Files.writeString(file, recorded);
    for (ClusterFile.Node node : cluster.file().nodes()) {
      assertThat(cluster.isAlive(node.name())).as(node.name()).isFalse();
    }
  }

  @Test
  void anOnlyCopyIsNotReplacedWhateverTheOptionsSay() throws IOException {
    LocalCluster cluster = up("own", "--racks=1");
    cluster.client().execute(null, "CREATE DATABASE north");
    cluster.client().store("north", "t,k=a v=1 1");
    assertThat(cluster.run("status"))
        .contains("Racks: there is one copy", "Racks: the only coordinator");

    assertThat(
            refusal(
                "cluster", "up", "--dir", cluster.folder(), "--hosts=3", "--disk=3", "--copies=3"))
        .contains("running nodes keep their --copies");

    // An earlier release stored the option all the same.
    Path file = cluster.folder().resolve(ClusterFile.NAME);
    Files.writeString(file, Files.readString(file).replace("--copies=1", "--copies=3"));
    assertThat(refusal("cluster", "replace", "disk-1", "--dir", cluster.folder()))
        .contains("only copy");
  }

  @Test
  void aDiskIsNotReplacedWhileItMayHoldTheOnlyCopyOfALog() throws IOException {
    LocalCluster cluster = up("own", "--hosts=2", "--disk=2", "--copies=2");
    cluster.kill("disk-2");
    Pause.sleep(Duration.ofSeconds(3));

    // There is no region, so only the log can stand in the way.
    assertThat(refusal("cluster", "replace", "disk-1", "--dir", cluster.folder()))
        .contains("only copy of writes in 1 logs");
  }

  @Test
  void anotherClusterOnTheSamePortsIsNotTakenForThisOne() throws IOException {
    LocalCluster first = up("first");
    first.down();
    LocalCluster second = up("second");
    Path copy = Files.createDirectory(top.resolve("copy"));
    Files.copy(second.folder().resolve(ClusterFile.NAME), copy.resolve(ClusterFile.NAME));

    assertThat(refusal("cluster", "up", "--dir", first.folder())).contains("has its ports");
    assertThat(refusal("cluster", "version", "--turn-on", "--dir", first.folder()))
        .contains("belongs to cluster");
    assertThat(refusal("cluster", "roll", "--dir", copy)).contains("were not started from");

    // Its file names no process that holds this folder.
    Files.createSymbolicLink(copy.resolve("nodes"), second.folder().resolve("nodes"));
    assertThat(refusal("cluster", "down", "--dir", copy)).contains("another process");
  }

  @Test
  void aRollUndrainsWhatAnInterruptedOneLeftDrained() throws Exception {
    LocalCluster cluster = up("own", "--storage=2");
    Process roll =
        Tallow.start(
            top.resolve("roll.log"),
            "cluster",
            "roll",
            "--role=storage",
            "--dir",
            cluster.folder());
    started.add(roll.toHandle());
    Pause.until(
        "the drain", LIMIT, () -> !roll.isAlive() || ask(cluster, "state LIKE 'drain%'") > 0);
    roll.destroyForcibly().waitFor();

    cluster.run("roll", "--role=storage");
    assertThat(ask(cluster, "role = 'storage' AND state = 'up'")).isEqualTo(2);
  }

  @Test
  void aRollStartsWhatAnInterruptedOneLeftStopped() throws Exception {
    LocalCluster cluster = up("own");
    long before = cluster.file().node("coordinator-1").pid();
    Process roll =
        Tallow.start(
            top.resolve("roll.log"),
            "cluster",
            "roll",
            "--role=coordinator",
            "--dir",
            cluster.folder());
    started.add(roll.toHandle());
    while (roll.isAlive()
        && ProcessHandle.of(before).flatMap(process -> process.info().command()).isPresent()) {
      Pause.sleep(Duration.ofMillis(1));
    }
    roll.destroyForcibly().waitFor();

    cluster.run("roll", "--role=coordinator", "--settle=1ms");
    assertThat(ask(cluster, "state = 'up'")).isEqualTo(4);
  }

  @Test
  void aResumedRollOfAReleaseThatCannotRunInTheClusterRestartsNothing() throws IOException {
    Path old = new Releases(Files.createDirectory(top.resolve("opt"))).installOneThatSpeaksLess();
    LocalCluster cluster = up("own");
    long gateway = cluster.file().node("gateway-1").pid();
    // As left by a roll that was interrupted just before its signal.
    Files.writeString(cluster.folder().resolve("stopped-by-roll"), "gateway-1\n" + gateway + "\n");

    assertThatThrownBy(() ->
            Programs.run(
                List.of(old + "/bin/tallow", "cluster", "roll", "--dir=" + cluster.folder())))
        .hasMessageContaining("the cluster runs at version");
    assertThat(cluster.file().node("gateway-1").pid()).isEqualTo(gateway);
    assertThat(cluster.isAlive("gateway-1")).isTrue();
  }

  @Test
  void aLostRegionLeavesTheClusterRunningAndIsNamed() throws IOException {
    LocalCluster cluster = up("own", "--storage=2");
    cluster.client().execute(null, "CREATE DATABASE north WITH (regions = 1)");
    cluster.client().store("north", "lost,k=a v=1 1\nsound,k=a v=1 1");
    cluster.client().post("/admin/flush?db=north&table=lost&wait=60", new byte[0]).orThrow();
    String query = "SELECT region_id FROM system.regions WHERE table_name = 'lost'";
    String region = cluster.client().execute(null, query).text(0, 0);
    cluster.down();
    Folders.delete(Path.of(cluster.file().node("disk-1").dir(), "objects", region));

    assertThat(refusal("cluster", "up", "--dir", cluster.folder()))
        .contains("north.lost", "left running");
    assertThat(cluster.client().execute("north", "SELECT * FROM sound").size()).isEqualTo(1);

    long gateway = cluster.file().node("gateway-1").pid();
    Path log = top.resolve("roll.log");
    Process roll = Tallow.start(log, "cluster", "roll", "--settle=1ms", "--dir", cluster.folder());
    started.add(roll.toHandle());
    Pause.until("the roll's reason", LIMIT, () -> Files.readString(log).contains("north.lost"));
    assertThat(cluster.file().node("gateway-1").pid()).isEqualTo(gateway);
    assertThat(roll.onExit().join().exitValue()).as(Files.readString(log)).isZero();
    assertThat(Files.readString(log))
        .contains("going on, although regions of north.lost", "restarted storage-2");
    assertThat(cluster.file().node("gateway-1").pid()).isNotEqualTo(gateway);
    assertThat(cluster.client().execute("north", "SELECT * FROM sound").size()).isEqualTo(1);

    assertThatARollWaitsUntilTheLostTableIsDropped(cluster);
  }

  private void assertThatARollWaitsUntilTheLostTableIsDropped(LocalCluster cluster)
      throws IOException {
    long gateway = cluster.file().node("gateway-1").pid();
    Path log = top.resolve("roll-of-gateways.log");
    Process roll =
        Tallow.start(
            log, "cluster", "roll", "--role=gateway", "--settle=1ms", "--dir", cluster.folder());
    started.add(roll.toHandle());
    Pause.until("the roll's reason", LIMIT, () -> Files.readString(log).contains("north.lost"));
    assertThat(cluster.file().node("gateway-1").pid()).isEqualTo(gateway);
    cluster.client().execute("north", "DROP TABLE lost PURGE");
    assertThat(Programs.exitOf(roll).join().exitValue()).isZero();
    assertThat(Files.readString(log)).contains("restarted gateway-1").doesNotContain("going on");
  }

  @Test
  void aRestartWaitsUntilItsCoordinatorHasReadItsLog() throws Exception {
    LocalCluster cluster = up("own", "--coordinators=3");
    cluster.kill("coordinator-1", "coordinator-2");
    Path members;
    try (var files = Files.walk(Path.of(cluster.file().node("coordinator-1").dir()))) {
      members = files.filter(file -> file.endsWith("raft-meta.conf")).findAny().orElseThrow();
    }
    // Reading a pipe takes until someone writes to it.
    Path content = Files.move(members, top.resolve("members"));
    Programs.run(List.of("mkfifo", members.toString()));

    long begun = System.nanoTime();
    Process restart =
        Tallow.start(
            top.resolve("log"), "cluster", "restart", "coordinator-1", "--dir", cluster.folder());
    started.add(restart.toHandle());
    try (var pipe = Files.newOutputStream(members)) {
      if (restart.waitFor(3, TimeUnit.SECONDS)) {
        assertThat(Duration.ofNanos(System.nanoTime() - begun))
            .as("the command returned, which it may only once its patience has run out")
            .isGreaterThan(Duration.ofSeconds(10));
      }
      byte[] bytes = Files.readAllBytes(content);
      Files.move(content, members, StandardCopyOption.ATOMIC_MOVE);
      pipe.write(bytes);
    }
    assertThat(restart.waitFor()).isZero();
  }

  @Test
  void aCoordinatorThatHasMovedIsFoundWhenItLeads() throws IOException {
    LocalCluster cluster = up("own", "--coordinators=3");
    cluster.kill("coordinator-3");
    started.add(
        Tallow.start(
                top.resolve("moved.log"),
                "server",
                "--role=coordinator",
                "--dir=" + top.resolve("moved"),
                "--host=host-3",
                "--copies=1",
                "--port=" + (port + 20),
                "--coordinators=127.0.0.1:%d,127.0.0.1:%d,127.0.0.1:%d"
                    .formatted(port + 3, port + 5, port + 20))
            .toHandle());
    Pause.until(
        "the move",
        LIMIT,
        () -> ask(cluster, "state = 'up' AND address = '127.0.0.1:" + (port + 20) + "'") == 1);
    for (String other : List.of("coordinator-1", "coordinator-2")) {
      run("nodes", "drain", other, "--url", cluster.client().url());
    }
    Pause.until("its lead", LIMIT, () -> ask(cluster, "is_leader AND node = 'coordinator-3'") == 1);

    assertThat(cluster.run("status")).contains("Regions:").doesNotContain("No leader");
  }

  private static long ask(LocalCluster cluster, String condition) throws IOException {
    return cluster
        .client()
        .execute(null, "SELECT count(*) FROM system.nodes WHERE " + condition)
        .integer(0, 0);
  }

  /** One node of each role, but for those that the options name. */
  private LocalCluster up(String name, String... options) throws IOException {
    LocalCluster cluster = LocalCluster.attach(top.resolve(name));
    List<String> arguments = new ArrayList<>(List.of("up", "--memory=3g", "--port=" + port));
    arguments.addAll(List.of(options));
    Stream.of("--coordinators=", "--disk=", "--storage=")
        .filter(count -> Stream.of(options).noneMatch(option -> option.startsWith(count)))
        .forEach(count -> arguments.add(count + 1));
    cluster.run(arguments.toArray(String[]::new));
    clusters.add(cluster);
    cluster.file().nodes().forEach(node -> ProcessHandle.of(node.pid()).ifPresent(started::add));
    return cluster;
  }
}
