package io.tallow.acceptance.platform;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.abort;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tallow.client.ClusterFile;
import io.tallow.client.Pause;
import io.tallow.client.Ports;
import io.tallow.client.Programs;
import io.tallow.client.TallowClient;
import java.io.FileOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;

/** A supervised host whose nodes are restarted from a shell, and from another installation. */
@Timeout(600)
class UpgradedHostTest {
  private static final Duration LIMIT = Duration.ofMinutes(2);
  private static final String STORAGE = "db1-storage-1";
  private static final String SERVICE_FLAG = "-Dgiven.to=service";

  @TempDir static Path installations;
  private static Releases releases;
  private static Path current;
  private static Path next;

  @TempDir Path folder;
  private int port;
  private final List<Process> supervisors = new ArrayList<>();

  @BeforeAll
  static void installTwo() throws IOException {
    releases = new Releases(installations);
    current = releases.install("current");
    next = releases.install("next one");
    try (var jar = FileSystems.newFileSystem(next.resolve("tallow.jar"))) {
      Path manifest = jar.getPath("META-INF/MANIFEST.MF");
      Files.writeString(
          manifest,
          Files.readString(manifest).replaceFirst("(Implementation-Version:) \\S+", "$1 99.0.0"));
    }
  }

  @BeforeEach
  void choosePorts() throws IOException {
    port = Ports.freeRange(7);
  }

  @AfterEach
  void stopSupervisors() throws InterruptedException {
    for (Process supervisor : supervisors) {
      supervisor.destroy();
      supervisor.waitFor();
    }
  }

  @Test
  void aNodeStaysOnTheReleaseThatItWasRolledTo() throws Exception {
    supervise(current);
    cluster(next, "roll", "--settle=1ms");
    assertAllRun(next);
    assertThat(commandAfterAKill()).contains(jar(next));

    // As after a reboot, with a service that still names the release before.
    stopSupervisors();
    supervise(current);
    assertAllRun(next);

    cluster(current, "roll", "--settle=1ms");
    assertAllRun(current);
    assertThat(commandAfterAKill()).contains(jar(current));

    stopSupervisors();
    supervise(next);
    assertAllRun(next);
  }

  @Test
  void restartedNodesKeepTheEnvironmentOfTheService() throws IOException {
    supervise(current);
    cluster(current, "roll", "--settle=1ms");
    cluster(current, "restart", STORAGE);
    cluster(current, "replace", "db1-gateway-1");

    for (ClusterFile.Node node : ClusterFile.read(folder).nodes()) {
      assertThat(commandLine(node)).contains(SERVICE_FLAG);
      assertThat(Path.of("/proc/" + node.pid() + "/environ"))
          .content()
          .contains("AWS_REGION=of-the-service");
    }
  }

  @Test
  void aNodeThatCannotRunANewReleaseReturnsToItsOld() throws IOException {
    Path broken = releases.install("broken");
    // Commands run, but nodes do not: only they are given a collector.
    Path options = broken.resolve("bin/jvm.options");
    Files.writeString(options, Files.readString(options) + "\n-XX:+UseParallelGC\n");
    supervise(current);

    assertThatThrownBy(() -> cluster(broken, "roll")).hasMessageContaining("stopped");

    awaitServing();
    assertAllRun(current);
  }

  @Test
  void theRestartOfAnOlderReleaseLeavesANodeOnItsNewer() throws IOException {
    supervise(next);
    cluster(current, "restart", STORAGE);
    assertAllRun(next);
  }

  @Test
  void aSuspendedRollDoesNotHoldUpTheSupervisor() throws Exception {
    supervise(current);
    ClusterFile.Node gateway = ClusterFile.read(folder).node("db1-gateway-1");
    // The gateway waits for the rest of this request for as long as it may take to stop.
    var client = new Socket(InetAddress.getLoopbackAddress(), port);
    String head = "POST /sql HTTP/1.1\r\nHost: localhost\r\nContent-Length: 9\r\n\r\n";
    client.getOutputStream().write(head.getBytes(UTF_8));
    Process roll = clusterCommand(current, "roll", "--role=gateway").start();
    try (client) {
      suspendOnceItWrites(roll, folder.resolve("stopped-by-roll"));
      assertThat(commandLine(gateway)).as("the gateway that the roll waits for").isNotEmpty();

      assertThat(commandAfterAKill()).contains(jar(current));
    } finally {
      roll.destroyForcibly().waitFor();
    }
  }

  /** That release gives its nodes other flags, and an image fits only its own. */
  @Test
  @Timeout(1500)
  @EnabledIfEnvironmentVariable(named = "TALLOW_V6", matches = ".+")
  void imagesServeAnEarlierSupervisorAndTheOneAfterIt() throws Exception {
    assumeTrue(Files.isExecutable(Path.of("../warmstart/target/warmstart")), "needs warmstart");
    Path release = releases.install("imaged");
    Programs.run(List.of(release + "/warmstart/build"));
    supervise(Path.of(System.getenv("TALLOW_V6")).resolve("../..").normalize());

    try {
      ProcessBuilder images = clusterCommand(release, "images");
      images.environment().put("TALLOW_JAVA_OPTIONS", SERVICE_FLAG);
      assertThat(Programs.run(images)).doesNotContain("Exception", "restart its service");
    } catch (IOException refusal) {
      assertThat(refusal).hasMessageFindingMatch("this kernel|cannot read /proc");
      abort(refusal.getMessage());
    }
    cluster(release, "roll", "--settle=1ms");
    assertAllStartedFromImages(release);

    stopSupervisors();
    supervise(release);
    assertAllStartedFromImages(release);
  }

  private void assertAllStartedFromImages(Path release) throws IOException {
    assertThat(Programs.run(clusterCommand(release, "status")).lines())
        .filteredOn(line -> line.startsWith("Images"))
        .singleElement()
        .asString()
        .matches(".* started (from an image|without an image: this system cannot restore.*)");
  }

  /** Those hold only this one of the two locks. */
  @Test
  void aSupervisorOfAReleaseThatIsTooOldIsRefused() throws IOException {
    try (var lock = new FileOutputStream(folder.resolve("host.lock").toFile())) {
      lock.getChannel().lock();

      assertThatThrownBy(() -> cluster(next, "version", "--turn-on"))
          .hasMessageContaining("restart its service from this release");
    }
  }

  private void supervise(Path release) throws IOException {
    var service =
        new ProcessBuilder(
            release + "/bin/tallow",
            "host",
            "--dir=" + folder,
            "--host=db1",
            "--address=127.0.0.1",
            "--port=" + port,
            "--coordinators=127.0.0.1:" + (port + 5),
            "--copies=1",
            "--storage=1",
            "--memory=3g");
    service.environment().put("TALLOW_JAVA_OPTIONS", SERVICE_FLAG);
    service.environment().put("AWS_REGION", "of-the-service");
    supervisors.add(
        service
            .redirectErrorStream(true)
            .redirectOutput(folder.resolve("host.log").toFile())
            .start());
    awaitServing();
    // It is written once all nodes have been started.
    Pause.until(
        "the record",
        LIMIT,
        () ->
            ClusterFile.read(folder).nodes().stream()
                .noneMatch(node -> commandLine(node).isEmpty()));
  }

  private void awaitServing() throws IOException {
    var client = new TallowClient(URI.create("http://127.0.0.1:" + port));
    Pause.until("the host", LIMIT, () -> client.get("/health").succeeded());
  }

  private void cluster(Path release, String... arguments) throws IOException {
    Programs.run(clusterCommand(release, arguments));
  }

  private ProcessBuilder clusterCommand(Path release, String... arguments) {
    var command = new ArrayList<>(List.of(release + "/bin/tallow", "cluster"));
    command.addAll(List.of(arguments));
    command.add("--dir=" + folder);
    return new ProcessBuilder(command);
  }

  /** The shell is already running by then, so a busy machine does not delay the signal. */
  private static void suspendOnceItWrites(Process command, Path file) throws IOException {
    String script = "until [ -e \"$1\" ]; do kill -0 $2 || exit; sleep 0.01; done; kill -STOP $2";
    Programs.run(List.of("bash", "-c", script, "bash", file.toString(), "" + command.pid()));
  }

  private String commandAfterAKill() throws IOException {
    long killed = ClusterFile.read(folder).node(STORAGE).pid();
    ProcessHandle.of(killed).orElseThrow().destroyForcibly();
    Pause.until("the restart", LIMIT, () -> ClusterFile.read(folder).node(STORAGE).pid() != killed);
    return commandLine(ClusterFile.read(folder).node(STORAGE));
  }

  private void assertAllRun(Path release) throws IOException {
    assertThat(ClusterFile.read(folder).nodes())
        .hasSize(4)
        .allSatisfy(node -> assertThat(commandLine(node)).contains(jar(release)));
  }

  private static String commandLine(ClusterFile.Node node) {
    return ProcessHandle.of(node.pid()).flatMap(process -> process.info().commandLine()).orElse("");
  }

  private static String jar(Path release) {
    return release.resolve("tallow.jar").toString();
  }
}
