package io.tallow.bench.peers;

import io.tallow.bench.data.LineBuffer;
import io.tallow.bench.load.Endpoint;
import io.tallow.bench.load.Request;
import io.tallow.bench.load.ServerProcess;
import io.tallow.bench.tsbs.Year;
import io.tallow.client.Ports;
import io.tallow.client.Reply;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;

/**
 * DuckDB with the table of a {@link Year}. It takes no line protocol, so its writes are untimed.
 */
final class DuckDb implements SqlEngine {
  /** Each statement costs far more than a request's rows do, so they are gathered first. */
  private static final long BYTES_IN_A_FILE = 128 << 20;

  private final Path waitingRows;
  private final Endpoint http;
  private final ServerProcess server;

  DuckDb(Site site, Path jar) throws IOException {
    Path folder = site.folder();
    waitingRows = folder.resolve("rows.csv");
    int port = Ports.freeRange(1);
    http = new Endpoint(Database.loopback(port), Database.TIMEOUT);
    List<String> command =
        List.of(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "--enable-native-access=ALL-UNNAMED",
            "-Dsun.net.httpserver.nodelay=true",
            "-Duser.timezone=UTC",
            "--class-path=" + System.getProperty("java.class.path") + File.pathSeparator + jar,
            DuckDbServer.class.getName(),
            folder.resolve("year.duckdb").toString(),
            Integer.toString(port));
    server = site.start(site.pinned(command)).await(() -> run("SELECT 1").succeeded());
    run("SET threads = %d; SET autoinstall_known_extensions = false; CREATE TABLE %s (farm TEXT, turbine TEXT, %s DOUBLE, time TIMESTAMP)"
            .formatted(
                PeersCommand.SERVER_CORES, Year.TABLE, String.join(" DOUBLE, ", Year.FIELDS)))
        .orThrow();
  }

  @Override
  public void write(LineBuffer lines) throws IOException {
    append(withoutNames(lines));
  }

  private synchronized void append(byte[] csv) throws IOException {
    Files.write(waitingRows, csv, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    if (Files.size(waitingRows) >= BYTES_IN_A_FILE) {
      awaitVisible();
    }
  }

  @Override
  public synchronized void awaitVisible() throws IOException {
    if (!Files.exists(waitingRows)) {
      return;
    }
    run(("INSERT INTO %s SELECT * EXCLUDE (name, time), make_timestamp(time::BIGINT // 1000)"
                + " FROM read_csv('%s', header = false, all_varchar = true, names = ['name', 'farm', 'turbine', '%s', 'time'])")
            .formatted(Year.TABLE, waitingRows, String.join("', '", Year.FIELDS)))
        .orThrow();
    Files.delete(waitingRows);
  }

  /** Every line has every field, and nothing is escaped, so its values alone are CSV. */
  private static byte[] withoutNames(LineBuffer lines) {
    byte[] csv = new byte[lines.length()];
    int length = 0;
    for (int at = 0, cell = 0; at < lines.length(); at++) {
      byte next = lines.array()[at] == ' ' ? (byte) ',' : lines.array()[at];
      if (next == '=') {
        length = cell;
      } else {
        csv[length++] = next;
        cell = next == ',' || next == '\n' ? length : cell;
      }
    }
    return Arrays.copyOf(csv, length);
  }

  /** It has no index, and skips rows by their order alone, so it gets the order that suits it. */
  @Override
  public void endLoad() throws IOException {
    run("CREATE OR REPLACE TABLE %1$s AS FROM %1$s ORDER BY date_trunc('month', time), farm, turbine, time; CHECKPOINT"
            .formatted(Year.TABLE))
        .orThrow();
  }

  @Override
  public Reply run(String sql) throws IOException {
    return http.post(Request.post("/", sql));
  }

  @Override
  public double cpuSeconds() {
    return server.cpuSeconds();
  }

  @Override
  public void close() {
    http.close();
    server.close();
  }
}
