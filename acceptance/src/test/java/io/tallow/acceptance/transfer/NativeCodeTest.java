package io.tallow.acceptance.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.abort;

import io.tallow.bench.load.ServerProcess;
import io.tallow.check.cluster.LocalCluster;
import io.tallow.client.ClusterFile;
import io.tallow.client.Json;
import io.tallow.client.Ports;
import io.tallow.client.Programs;
import io.tallow.client.TallowClient;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Parquet needs native code, which cannot always run from the temporary folder. */
class NativeCodeTest {
  /** It stands for one that is mounted noexec, which not every system lets a test make. */
  private static final String NO_TEMPORARY_FOLDER = "-Djava.io.tmpdir=/dev/null/none";

  @TempDir static Path folder;
  private static LocalCluster cluster;
  private static int port;

  @BeforeAll
  static void start() throws IOException {
    port = Ports.freeRange(20);
    cluster = LocalCluster.attach(folder.resolve("cluster"));
    cluster.run(
        "up", "--port=" + port, "--coordinators=1", "--storage=1", "--gateways=1", "--memory=3g");
    cluster.client().execute(null, "CREATE DATABASE d");
    cluster.client().store("d", "t,k=a v=1 1\nt,k=b v=2 2");
  }

  @AfterAll
  static void stop() throws IOException {
    cluster.down();
  }

  @Test
  void aGatewayThatWasStartedByHandWritesParquet() throws IOException {
    var client = new TallowClient(URI.create("http://127.0.0.1:" + (port + 16)));
    ProcessBuilder gateway =
        tallow(
            NO_TEMPORARY_FOLDER,
            "server",
            "--role=gateway",
            "--name=by-hand",
            "--dir=" + folder.resolve("by-hand"),
            "--port=" + (port + 16),
            "--coordinators=127.0.0.1:" + coordinatorPort());
    try (var process = new ServerProcess(gateway, folder.resolve("by-hand.log"))) {
      process.await(() -> client.get("/health").succeeded());
      assertThat(export(client, "by-hand.parquet")).isNotEmptyFile();
    }
  }

  @Test
  void anImportReadsParquet() throws IOException {
    assumeOwnMounts();
    Path home = Files.createDirectory(folder.resolve("home"));
    importWithoutTemporaryCode("again", home);

    assertThat(cluster.client().execute("d", "SELECT count(*) FROM again").integer(0, 0))
        .isEqualTo(2);
    assertThat(home).isEmptyDirectory();
  }

  @Test
  void anImportWithNoFolderForCodeDoesNotBlameTheFile() {
    assumeOwnMounts();
    assertThatThrownBy(() -> importWithoutTemporaryCode("never", folder.resolve("noexec")))
        .hasMessageContaining("-Djava.io.tmpdir=FOLDER")
        .hasMessageNotContaining("the file cannot be read");
  }

  private static int coordinatorPort() throws IOException {
    var layout = Json.MAPPER.readTree(Files.readString(cluster.folder().resolve(ClusterFile.NAME)));
    return layout.at("/coordinators/0/port").asInt();
  }

  private static Path export(TallowClient from, String name) throws IOException {
    Path file = folder.resolve(name);
    Programs.run(
        tallow(
            NO_TEMPORARY_FOLDER,
            "export",
            file.toString(),
            "--db=d",
            "--table=t",
            "--url=" + from.url()));
    return file;
  }

  /** An import writes to its temporary folder, so it needs a real mount, of its own. */
  private static void importWithoutTemporaryCode(String table, Path home) throws IOException {
    Path temporary = Files.createDirectories(folder.resolve("noexec"));
    ProcessBuilder program =
        tallow(
            "-Djava.io.tmpdir=" + temporary + " -Duser.home=" + home,
            "import",
            export(cluster.client(), table + ".parquet").toString(),
            "--db=d",
            "--table=" + table,
            "--url=" + cluster.client().url());
    program.command().addAll(0, underNoexec(temporary));
    Programs.run(program);
  }

  private static List<String> underNoexec(Path mount) {
    String script = "mount -t tmpfs -o noexec none \"$0\" && exec \"$@\"";
    return List.of("unshare", "-rm", "sh", "-c", script, mount.toString());
  }

  private static void assumeOwnMounts() {
    try {
      Programs.run(underNoexec(folder));
    } catch (IOException refusal) {
      abort(refusal.getMessage());
    }
  }

  private static ProcessBuilder tallow(String flags, String... arguments) {
    var program = new ProcessBuilder(Programs.tallow(List.of(arguments)));
    program.environment().put("TALLOW_JAVA_OPTIONS", "-Xmx400m " + flags);
    return program;
  }
}
