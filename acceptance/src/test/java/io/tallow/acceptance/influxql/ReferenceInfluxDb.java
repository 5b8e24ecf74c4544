package io.tallow.acceptance.influxql;

import io.tallow.acceptance.sql.Tools;
import io.tallow.bench.load.ServerProcess;
import io.tallow.client.Ports;
import io.tallow.client.TallowClient;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;

/** Debian's InfluxDB, on loopback and without its usage reports. */
final class ReferenceInfluxDb implements AutoCloseable {
  final TallowClient client;
  private final ServerProcess server;

  ReferenceInfluxDb(Path folder) throws IOException {
    Path program = Tools.require("influxd", "influxdb");
    int port = Ports.freeRange(2);
    Path settings =
        Files.writeString(
            folder.resolve("influxdb.conf"),
            """
            reporting-enabled = false
            reporting-disabled = true
            bind-address = "127.0.0.1:%3$d"
            [meta]
            dir = "%1$s/meta"
            [data]
            dir = "%1$s/data"
            wal-dir = "%1$s/wal"
            query-log-enabled = false
            [monitor]
            store-enabled = false
            [http]
            bind-address = "127.0.0.1:%2$d"
            log-enabled = false
            """
                .formatted(folder, port, port + 1));
    client = new TallowClient(URI.create("http://127.0.0.1:" + port));
    server =
        new ServerProcess(
                new ProcessBuilder(program.toString(), "-config", settings.toString()),
                folder.resolve("influxdb.log"))
            .await(() -> client.get("/ping").succeeded());
  }

  @Override
  public void close() {
    server.close();
  }
}
