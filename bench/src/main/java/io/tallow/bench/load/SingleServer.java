package io.tallow.bench.load;

import io.tallow.client.Ports;
import io.tallow.client.Programs;
import io.tallow.client.TallowClient;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A whole Tallow in one process, on free ports. */
public record SingleServer(ServerProcess process, TallowClient client) implements AutoCloseable {
  /** Keeps its data and its log in the folder, and returns when it serves. */
  public static SingleServer start(Path folder, List<String> prefix, String javaOptions)
      throws IOException {
    int port = Ports.freeRange(4);
    var command = new ArrayList<>(prefix);
    command.addAll(
        Programs.tallow(
            List.of("server", "--role=all", "--dir=" + folder.resolve("data"), "--port=" + port)));
    var program = new ProcessBuilder(command);
    program.environment().put("TALLOW_JAVA_OPTIONS", javaOptions);
    var client = new TallowClient(URI.create("http://127.0.0.1:" + port));
    var process = new ServerProcess(program, folder.resolve("server.log"));
    String closedRegions = "SELECT region_id FROM system.regions WHERE state <> 'open'";
    return new SingleServer(
        process.await(() -> client.sql(null, closedRegions).rows().size() == 0), client);
  }

  @Override
  public void close() {
    process.close();
  }
}
