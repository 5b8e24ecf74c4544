package io.tallow.cli.cluster;

import io.tallow.cli.server.CredentialsCommand;
import io.tallow.cli.server.NetworkOptions;
import io.tallow.cli.server.NodeKind;
import io.tallow.cli.server.QuickOptions;
import io.tallow.cli.server.ServerCommand;
import io.tallow.client.GatewayOptions;
import io.tallow.client.Pause;
import io.tallow.client.Programs;
import io.tallow.client.TallowClient;
import io.tallow.wire.Reports;
import io.tallow.wire.netty.Credentials;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine;

/**
 * A small cluster, over real sockets, that does a little of everything. The JVM records which
 * classes and methods that needs. One storage node and one disk node run in a separate process, so
 * that they are recorded without the other roles. The other nodes share a process, and end with it.
 */
final class Rehearsal {
  static final int PORTS = 16;

  private static final String CREDENTIALS = "credentials";

  private final ClusterFolder folder = new ClusterFolder();
  private final Layout layout;
  private final Member separate;
  private final Member separateDisk;

  Rehearsal(Path path, int port) {
    folder.given = path;
    var planner = new Planner(List.of(), port);
    planner.grow(NodeKind.GATEWAY, 1, "", _ -> "host");
    planner.grow(NodeKind.COORDINATOR, 3, "", _ -> "host");
    planner.grow(NodeKind.DISK, 3, "", index -> "host-" + index);
    planner.grow(NodeKind.STORAGE, 3, "", index -> "host-" + index);
    layout =
        new Layout(
            planner.nodes(),
            NetworkOptions.LOOPBACK,
            NetworkOptions.LOOPBACK,
            planner.coordinators(NetworkOptions.LOOPBACK),
            0,
            List.of(credentialsOption(path), "--silence=5s"));
    separate = layout.withRole(NodeKind.STORAGE).getLast();
    separateDisk = layout.withRole(NodeKind.DISK).getLast();
  }

  /** Real hosts use TLS and tokens. They also keep this machine's other users out. */
  static void makeCredentials(Path path) throws IOException {
    Programs.run(Programs.tallow(List.of("credentials", "--dir=" + path.resolve(CREDENTIALS))));
  }

  static String credentialsOption(Path path) {
    return "--credentials=" + path.resolve(CREDENTIALS);
  }

  static TallowClient withCredentials(TallowClient client, Path path) throws IOException {
    Path credentials = path.resolve(CREDENTIALS);
    return client
        .withTls(GatewayOptions.Credentials.trusting(credentials.resolve(Credentials.AUTHORITY)))
        .withToken(Files.readString(credentials.resolve(CredentialsCommand.ROOT_TOKEN)).strip());
  }

  void startSeparateNodes(Trainee process) throws IOException {
    for (Member node : List.of(separateDisk, separate)) {
      process.start(node, NodeLauncher.arguments(layout, node, folder.data(node)));
    }
  }

  void run(int rounds) throws IOException {
    List<ServerCommand> storage = new ArrayList<>();
    for (Member node : layout.nodes()) {
      if (!node.equals(separate) && !node.equals(separateDisk)) {
        ServerCommand started = start(node);
        if (node.kind() == NodeKind.STORAGE) {
          storage.add(started);
        }
      }
    }

    // The commands that start nodes use this cache too.
    new CommandLine(new ClusterCommand()).parseArgs("up", "--dir=" + folder.path());
    new CommandLine(new ServerCommand()).parseArgs("--role=all", "--dir=" + folder.path());
    folder.start(_ -> layout, _ -> false);
    try (var health = new Health(folder, folder.read())) {
      Pause.until(
          "the nodes",
          Duration.ofMinutes(2),
          () -> layout.nodes().stream().allMatch(node -> health.isReady(node).orElse(false)));
      TallowClient client =
          withCredentials(new TallowClient(URI.create(layout.http().getFirst())), folder.path());
      var load = new RehearsalLoad(client, "fleet", rounds);
      load.begin();
      exercise(client, load, health, rounds);
      failOver(client, load, health, storage);
      load.end();
    }
  }

  private ServerCommand start(Member node) {
    ServerCommand command =
        QuickOptions.read(NodeLauncher.arguments(layout, node, folder.data(node))).orElseThrow();
    Thread.ofPlatform()
        .daemon()
        .start(() -> {
          try {
            command.call();
          } catch (IOException failure) {
            System.err.println("tallow: " + failure.getMessage());
          }
        });
    return command;
  }

  private void exercise(TallowClient client, RehearsalLoad load, Health health, int rounds)
      throws IOException {
    for (int round = 0; round < rounds; round++) {
      load.round();
      if (round % 50 == 10) {
        load.flush();
      } else if (round % 50 == 25) {
        for (Reports.Region region : health.regions()) {
          String move = "/admin/regions/move?region=" + region.regionId();
          if (separate.name().equals(region.node())) {
            client.post(move, new byte[0]);
            client.post(move + "&node=" + separate.name(), new byte[0]);
            break;
          }
        }
        load.changeSchemas();
        load.compact();
      }
    }
  }

  /** A node may run for months before it first needs this code, and clients then wait for it. */
  private static void failOver(
      TallowClient client, RehearsalLoad load, Health health, List<ServerCommand> storage)
      throws IOException {
    for (Reports.Node node : health.nodes()) {
      if (node.isLeader()) {
        client.post("/admin/nodes/drain?node=" + node.node(), new byte[0]);
      }
    }
    for (ServerCommand node : storage) {
      node.crash();
      load.askEverything();
    }
  }
}
