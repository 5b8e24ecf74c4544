package io.tallow.cli.cluster;

import io.tallow.cli.server.NetworkOptions;
import io.tallow.cli.server.NodeKind;
import io.tallow.cli.server.ServerCommand;
import io.tallow.client.Pause;
import io.tallow.client.Ports;
import io.tallow.client.TallowClient;
import io.tallow.wire.Reports;
import io.tallow.wire.Role;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import picocli.CommandLine;

/**
 * A small cluster inside this JVM, over real sockets, that does a little of everything. The JVM
 * records which classes and methods that needs. The nodes end with the process.
 */
final class Rehearsal {
  private static final int ROUNDS = 150;
  private static final List<String> QUERIES =
      List.of(
          "SELECT date_bin(INTERVAL '1 minute', time), farm, avg(power), max(speed), count(*) FROM turbines"
              + " WHERE time > now() - INTERVAL '1 hour' GROUP BY 1, 2 ORDER BY 1 LIMIT 100",
          "SELECT turbine, last(power, time), sum(status) FROM turbines WHERE farm = 'f1' GROUP BY turbine",
          "SELECT time, power FROM turbines WHERE farm = 'f2' AND turbine = 't3' ORDER BY time");

  private Rehearsal() {}

  static void run(Path folder) throws IOException {
    int port = Ports.freeRange(16);
    var planner = new Planner(List.of(), port);
    planner.grow(NodeKind.GATEWAY, 1, "", _ -> "host");
    planner.grow(NodeKind.COORDINATOR, 3, "", _ -> "host");
    planner.grow(NodeKind.DISK, 3, "", index -> "host-" + index);
    planner.grow(NodeKind.STORAGE, 3, "", index -> "host-" + index);
    var layout =
        new Layout(
            planner.nodes(),
            NetworkOptions.LOOPBACK,
            NetworkOptions.LOOPBACK,
            planner.coordinators(NetworkOptions.LOOPBACK),
            0,
            List.of());
    Map<String, ServerCommand> servers = new HashMap<>();
    for (Member node : layout.nodes()) {
      String[] options =
          NodeLauncher.arguments(layout, node, folder.resolve(node.name())).stream()
              .skip(1)
              .toArray(String[]::new);
      var command = new ServerCommand();
      servers.put(node.name(), command);
      var server = new CommandLine(command).setCaseInsensitiveEnumValuesAllowed(true);
      Thread.ofPlatform().daemon().start(() -> server.execute(options));
    }
    try (var health = new Health(new ClusterFolder(), layout)) {
      Pause.until(
          "the nodes",
          Duration.ofMinutes(2),
          () -> layout.nodes().stream().allMatch(node -> health.isReady(node).orElse(false)));
      var client = new TallowClient(URI.create(layout.http().getFirst()));
      exercise(client, health);
      failOver(client, health, servers);
      client.execute(null, "SELECT * FROM system.nodes");
      client.execute(null, "DROP DATABASE fleet");
    }
  }

  private static void exercise(TallowClient client, Health health) throws IOException {
    client.execute(null, "CREATE DATABASE fleet");
    long start = System.currentTimeMillis() - ROUNDS * 1000L;
    for (int round = 0; round < ROUNDS; round++) {
      client.store("fleet", lines(round, (start + round * 1000L) * 1_000_000));
      client.execute("fleet", QUERIES.get(round % QUERIES.size()));
      if (round % 50 == 25) {
        client.post(
            "/admin/regions/move?region=" + health.regions().getFirst().regionId(), new byte[0]);
        client.execute("fleet", "ALTER TABLE turbines ADD COLUMN extra" + round + " BIGINT");
        client.post("/admin/compact?db=fleet", new byte[0]);
      }
    }
  }

  /** A node may run for months before it first needs this code, and clients then wait for it. */
  private static void failOver(
      TallowClient client, Health health, Map<String, ServerCommand> servers) throws IOException {
    for (Reports.Node node : health.nodes()) {
      if (node.isLeader()) {
        client.post("/admin/nodes/drain?node=" + node.node(), new byte[0]);
      }
    }
    Reports.Node fullest =
        health.nodes().stream()
            .filter(node -> node.role() == Role.STORAGE)
            .max(Comparator.comparingInt(Reports.Node::regions))
            .orElseThrow();
    Objects.requireNonNull(servers.get(fullest.node())).crash();
    client.store("fleet", lines(ROUNDS, System.currentTimeMillis() * 1_000_000));
    for (String query : QUERIES) {
      client.execute("fleet", query);
    }
  }

  private static String lines(int round, long nanos) {
    var lines = new StringBuilder();
    for (int device = 0; device < 100; device++) {
      lines.append(
          "turbines,farm=f%d,turbine=t%d power=%s,speed=%s,status=%di %d\n"
              .formatted(
                  device / 10,
                  device % 10,
                  (round * 37 + device) % 900 / 10.0,
                  Math.sqrt(round + device),
                  device % 3,
                  nanos));
    }
    return lines.toString();
  }
}
