package io.tallow.acceptance.platform;

import static io.tallow.acceptance.platform.Tallow.refusal;
import static io.tallow.acceptance.platform.Tallow.run;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallow.check.cluster.LocalCluster;
import io.tallow.client.ClusterFile;
import io.tallow.client.Pause;
import io.tallow.client.Ports;
import io.tallow.client.TallowClient;
import io.tallow.wire.netty.Credentials;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One supervised host with credentials, as docs/guides/deployment.md sets it up. */
@Timeout(300)
class SecureHostTest {
  @TempDir static Path folder;
  private static Path credentials;
  private static Process host;
  private static int port;
  private static String coordinators;

  @BeforeAll
  static void start() throws IOException {
    credentials = folder.resolve("credentials");
    run("credentials", "--dir", credentials);
    run("credentials", "--dir", folder.resolve("foreign"));
    port = Ports.freeRange(7);
    coordinators = "localhost:" + (port + 5);
    Path config =
        Files.writeString(
            folder.resolve("tallow.conf"),
            "address=localhost\nport=%d\ncoordinators=%s\ncredentials=%s\ndir=%s\ncopies=1\nstorage=1\nmemory=2g\n"
                .formatted(port, coordinators, credentials, folder.resolve("host")));
    host = Tallow.start(folder.resolve("host.log"), "host", "--config", config);
    Pause.until(
        "the host",
        Duration.ofMinutes(2),
        () -> sql("CREATE DATABASE IF NOT EXISTS fleet").contains("OK"));
  }

  @AfterAll
  static void stoppingTheSupervisorStopsItsNodes() throws Exception {
    host.destroy();
    host.waitFor();
    LocalCluster cluster = LocalCluster.attach(folder.resolve("host"));
    for (ClusterFile.Node node : cluster.file().nodes()) {
      assertThat(cluster.isAlive(node.name())).as(node.name()).isFalse();
    }
  }

  @Test
  void aKilledNodeIsStartedAgain() throws IOException {
    sql(
        "CREATE TABLE kept (time TIMESTAMP, farm TEXT, power BIGINT, PRIMARY KEY (farm, time));"
            + "INSERT INTO kept VALUES (now(), 'a', 4711)");

    ProcessHandle.of(ClusterFile.read(folder.resolve("host")).node("localhost-storage-1").pid())
        .orElseThrow()
        .destroyForcibly();

    assertThat(sql("SELECT power FROM kept")).contains("4711");
  }

  @Test
  void aRunningNodesLogIsRotated() throws IOException {
    Path log = folder.resolve("host/logs/coordinator-1.log");
    assertThat(log).exists();
    long pid = ClusterFile.read(folder.resolve("host")).node("coordinator-1").pid();

    Files.writeString(log, "an old line\n".repeat(1_500_000), StandardOpenOption.APPEND);

    Path old = Path.of(log + ".old");
    Pause.until("the rotation", Duration.ofMinutes(1), () -> Files.size(log) < 16 << 20);
    assertThat(Files.size(old)).isGreaterThan(16 << 20);
    assertThat(ProcessHandle.of(pid)).isPresent();
  }

  @Test
  void noInternalPortAnswersWithoutTheClustersCertificate() throws IOException {
    SSLSocketFactory own = new Credentials(credentials).clientSockets();
    // This one trusts the cluster, but shows a certificate from another authority.
    Path mixed = Files.createDirectories(folder.resolve("mixed"));
    Files.copy(credentials.resolve("ca.crt"), mixed.resolve("ca.crt"));
    for (String name : List.of("node.crt", "node.key")) {
      Files.copy(folder.resolve("foreign").resolve(name), mixed.resolve(name));
    }
    SSLSocketFactory foreign = new Credentials(mixed).clientSockets();

    for (int internal : IntStream.rangeClosed(port + 2, port + 6).toArray()) {
      assertThat(metricsStatus(internal, own)).isEqualTo(200);
      assertThatThrownBy(() -> metricsStatus(internal, foreign)).isInstanceOf(IOException.class);
      var plain = new TallowClient(URI.create("http://localhost:" + internal));
      assertThatThrownBy(() -> plain.get("/metrics")).isInstanceOf(IOException.class);
    }
    assertThat(
            run(
                "coordinators",
                "status",
                "--coordinators",
                coordinators,
                "--credentials",
                credentials))
        .contains("leader");
    assertThat(
            run("coordinators", "status", "--coordinators", coordinators, "--credentials", mixed))
        .contains("absent");
  }

  @Test
  void aClientNeedsAToken() {
    assertThat(
            refusal(
                "sql",
                "--url=https://localhost:" + port,
                "--ca",
                credentials.resolve("ca.crt"),
                "SELECT 1"))
        .contains("401");
  }

  @Test
  void aWrongUrlOrAuthorityIsExplained() {
    Path own = credentials.resolve("ca.crt");
    Path foreign = folder.resolve("foreign/ca.crt");
    assertThat(refusal("sql", "--url=http://localhost:" + port, "SELECT 1"))
        .contains("needs https://");
    assertThat(refusal("sql", "--url=https://localhost:" + port, "--ca", foreign, "SELECT 1"))
        .contains("ca.crt with --ca");
    assertThat(refusal("sql", "--url=https://localhost:" + (port + 1), "--ca", own, "SELECT 1"))
        .contains("check the port");
  }

  @Test
  void theMonitorsKeyReadsMetricsAndNothingElse() throws IOException {
    Path monitor = Files.createDirectories(folder.resolve("monitor"));
    Files.copy(credentials.resolve("ca.crt"), monitor.resolve("ca.crt"));
    Files.copy(credentials.resolve("monitor.crt"), monitor.resolve("node.crt"));
    Files.copy(credentials.resolve("monitor.key"), monitor.resolve("node.key"));
    assertThat(metricsStatus(port + 2, new Credentials(monitor).clientSockets())).isEqualTo(200);
    assertThat(
            run("coordinators", "status", "--coordinators", coordinators, "--credentials", monitor))
        .contains("absent")
        .doesNotContain("leader");

    Path renewed = Files.createDirectories(folder.resolve("renewed"));
    Files.copy(credentials.resolve("authority.p12"), renewed.resolve("authority.p12"));
    run("credentials", "--dir", renewed);
    assertThat(
            run("coordinators", "status", "--coordinators", coordinators, "--credentials", renewed))
        .contains("leader");
  }

  private static int metricsStatus(int internalPort, SSLSocketFactory sockets) throws IOException {
    var connection =
        (HttpsURLConnection)
            URI.create("https://localhost:" + internalPort + "/metrics").toURL().openConnection();
    connection.setSSLSocketFactory(sockets);
    return connection.getResponseCode();
  }

  private static String sql(String statement) throws IOException {
    String token = Files.readString(credentials.resolve("root.token")).strip();
    return run(
        "sql",
        "--url=https://localhost:" + port,
        "--ca",
        credentials.resolve("ca.crt"),
        "--token=" + token,
        "--db=fleet",
        statement);
  }
}
