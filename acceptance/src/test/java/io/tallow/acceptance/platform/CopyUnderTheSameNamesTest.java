package io.tallow.acceptance.platform;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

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
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * The coordinator is on "db1", and the other nodes are on "db2". A copy keeps those names and
 * ports. There db1 leads to the copy, and db2 still leads to the original.
 */
@Timeout(400)
class CopyUnderTheSameNamesTest {
  private static final Duration LIMIT = Duration.ofMinutes(2);
  private static final int PORTS_A_NODE = 4;
  private static final String ORIGINAL = "127.0.0.1";
  private static final String COPY = "127.0.0.21";
  private static final List<String> ROLES = List.of("gateway", "coordinator", "disk", "storage");

  @TempDir Path top;
  private final List<Process> processes = new ArrayList<>();
  private int port;
  private Process coordinator;
  private Process disk;
  private TallowClient original;

  @BeforeEach
  void start() throws IOException {
    port = Ports.freeRange(PORTS_A_NODE * ROLES.size());
    coordinator = start(ORIGINAL, "coordinator", "db1");
    disk = start(ORIGINAL, "disk", "db2");
    start(ORIGINAL, "storage", "db2");
    start(ORIGINAL, "gateway", "db2");
    original = awaitGateway(ORIGINAL);
    original.execute(null, "CREATE DATABASE north");
    original.store("north", "t,k=a v=1 1");
  }

  @AfterEach
  void stop() throws InterruptedException {
    for (Process process : processes) {
      process.destroyForcibly().waitFor();
    }
  }

  @Test
  void aWriteToTheCopyLeavesTheOriginalsRowsAlone() throws Exception {
    coordinator.destroyForcibly().waitFor();

    assertAWriteSparesTheOriginal(startCopy());
  }

  @Test
  void soDoesOneToACopyOfFoldersWithoutANote() throws Exception {
    coordinator.destroyForcibly().waitFor();
    Files.delete(top.resolve(ORIGINAL).resolve("coordinator/place"));

    TallowClient copy = startCopy();

    // The first writes may come before the copy's leader has reached the original's nodes.
    for (int second = 0; second < 30; second++) {
      assertAWriteSparesTheOriginal(copy);
      Pause.sleep(Duration.ofSeconds(1));
    }
  }

  /** Call it while the coordinator is down. */
  private TallowClient startCopy() throws Exception {
    disk.destroyForcibly().waitFor();
    copy("coordinator");
    copy("disk");
    start(ORIGINAL, "disk", "db2");
    start(ORIGINAL, "coordinator", "db1");
    start(COPY, "coordinator", "db1");
    start(COPY, "gateway", "db1");
    // A lone coordinator serves no catalog until a disk node has asked it.
    start(COPY, "disk", "db1");
    return awaitGateway(COPY);
  }

  private void assertAWriteSparesTheOriginal(TallowClient copy) throws IOException {
    copy.post("/write?db=north", "t,k=a v=999 1".getBytes(UTF_8));

    assertThat(original.execute("north", "SELECT v FROM t").real(0, 0)).isEqualTo(1);
  }

  @Test
  void aNodeWhoseNameLeadsToItsOriginalDoesNotStart() throws Exception {
    copy("disk");

    Process copy = start(COPY, "disk", "db2");

    assertThat(copy.waitFor(1, TimeUnit.MINUTES)).isTrue();
    assertThat(log(COPY, "disk")).content().contains("leads to another node of this cluster");
  }

  @Test
  void norDoesOneGoOnWhoseOriginalStartsLater() throws Exception {
    disk.destroyForcibly().waitFor();
    copy("disk");
    Process copy = start(COPY, "disk", "db2");
    Pause.until(
        "its start", LIMIT, () -> Files.readString(log(COPY, "disk")).contains("is listening"));

    start(ORIGINAL, "disk", "db2");

    assertThat(copy.waitFor(20, TimeUnit.SECONDS)).isTrue();
  }

  @Test
  void andMeanwhileTheCopysLeaderDoesNotTakeItsAddress() throws Exception {
    coordinator.destroyForcibly().waitFor();
    disk.destroyForcibly().waitFor();
    copy("coordinator");
    copy("disk");
    start(COPY, "coordinator", "db1");
    start(COPY, "disk", "db2");
    start(COPY, "gateway", "db1");
    TallowClient copy = awaitGateway(COPY);

    // The disk node has called by now, and may not have been heard the first time.
    for (int second = 0; second < 5; second++) {
      assertThat(
              copy.execute(null, "SELECT address FROM system.nodes WHERE role = 'disk'").text(0, 0))
          .isEqualTo("db2:0");
      Pause.sleep(Duration.ofSeconds(1));
    }
  }

  @Test
  void runningNodesFindACoordinatorWhoseMachineHasRebooted() throws Exception {
    coordinator.destroyForcibly().waitFor();
    Path place = top.resolve(ORIGINAL).resolve("coordinator/place");
    String present = Files.readString(place);
    Files.writeString(place, "an earlier boot");

    start(ORIGINAL, "coordinator", "db1");

    Pause.until("its note", LIMIT, () -> Files.readString(place).equals(present));
    original.store("north", "other,k=a v=2 1\nt,k=b v=2 1");
    TallowClient.retrying(() -> original.post("/admin/flush?db=north", new byte[0])).orThrow();
    assertThat(original.execute("north", "SELECT sum(v) FROM t").real(0, 0)).isEqualTo(3);
  }

  private void copy(String role) throws IOException {
    Path to = Files.createDirectories(top.resolve(COPY));
    Programs.run(
        List.of("cp", "-a", top.resolve(ORIGINAL).resolve(role).toString(), to.toString()));
  }

  private TallowClient awaitGateway(String site) throws IOException {
    var client = new TallowClient(URI.create("http://" + site + ":" + port));
    Pause.until("the gateway", LIMIT, () -> client.sql(null, "SHOW DATABASES").succeeded());
    return client;
  }

  private Process start(String site, String role, String host) throws IOException {
    Path folder = Files.createDirectories(top.resolve(site));
    Path names = folder.resolve("hosts");
    if (Files.notExists(names)) {
      Files.writeString(names, site + " db1\n" + ORIGINAL + " db2 localhost\n");
    }
    var command =
        new ProcessBuilder(
            Programs.tallow(
                List.of(
                    "server",
                    "--role=" + role,
                    "--name=" + (role.equals("gateway") ? "gateway-on-" + host : role + "-1"),
                    "--dir=" + folder.resolve(role),
                    "--address=" + host,
                    "--listen=" + site,
                    "--port=" + portOf(role),
                    "--copies=1",
                    "--coordinators=db1:" + portOf("coordinator"))));
    command.environment().put("TALLOW_JAVA_OPTIONS", "-Xmx700m -Djdk.net.hosts.file=" + names);
    Process process =
        command.redirectErrorStream(true).redirectOutput(log(site, role).toFile()).start();
    processes.add(process);
    return process;
  }

  private Path log(String site, String role) {
    return top.resolve(site).resolve(role + ".log");
  }

  private int portOf(String role) {
    return port + PORTS_A_NODE * ROLES.indexOf(role);
  }
}
