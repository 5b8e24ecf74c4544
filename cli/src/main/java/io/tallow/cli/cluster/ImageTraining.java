package io.tallow.cli.cluster;

import io.tallow.cli.server.NetworkOptions;
import io.tallow.cli.server.NodeKind;
import io.tallow.client.Folders;
import io.tallow.client.Parallel;
import io.tallow.client.Pause;
import io.tallow.client.Ports;
import io.tallow.client.TallowClient;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Warms the JVMs that become {@link Images}. Each runs one node of a throw-away cluster, with its
 * own made-up rows and credentials, through a failover and two blackouts. It then drops that node.
 * So no image has ever seen a real cluster.
 */
final class ImageTraining implements AutoCloseable {
  private static final int TENANTS = 6;
  private static final int ROUNDS_A_STAGE = 36;
  private static final int STAGES = 5;
  private static final Duration PATIENCE = Duration.ofMinutes(3);

  private final ClusterFolder folder = new ClusterFolder();
  private final Layout layout;
  private final List<Trainee> processes = new ArrayList<>();
  private final Map<Member, Trainee> processOf = new HashMap<>();
  private final List<Member> saved = new ArrayList<>();

  private ImageTraining(boolean tls) throws IOException {
    folder.given = Files.createTempDirectory("tallow-training");
    var planner = new Planner(List.of(), Ports.freeRange(Rehearsal.PORTS));
    planner.grow(NodeKind.GATEWAY, 1, "", _ -> "host");
    planner.grow(NodeKind.COORDINATOR, 1, "", _ -> "host");
    planner.grow(NodeKind.DISK, 3, "", index -> "host-" + index);
    planner.grow(NodeKind.STORAGE, 2, "", index -> "host-" + index);
    List<String> options = new ArrayList<>(List.of("--silence=5s", "--flush-age=10s"));
    if (tls) {
      options.add(Rehearsal.credentialsOption(folder.path()));
    }
    String local = NetworkOptions.LOOPBACK;
    layout = new Layout(planner.nodes(), local, local, planner.coordinators(local), 0, options);
  }

  /** Each of the commands starts a JVM, and saves it once its main method has returned. */
  static void run(Release release, Map<NodeKind, ProcessBuilder> savers, boolean tls)
      throws IOException {
    try (var training = new ImageTraining(tls)) {
      var client = new TallowClient(URI.create(training.layout.http().getFirst()));
      if (tls) {
        Rehearsal.makeCredentials(training.folder.path());
        client = Rehearsal.withCredentials(client, training.folder.path());
      }
      training.startProcesses(release, savers);
      training.exercise(client);
      training.save();
    }
  }

  private void startProcesses(Release release, Map<NodeKind, ProcessBuilder> savers)
      throws IOException {
    List<String> flags =
        new ArrayList<>(StartCache.installedWith(release, false).flags(NodeKind.ALL));
    flags.addAll(List.of("-Xmx1g", "-XX:+UseG1GC", "-XX:TieredStopAtLevel=1"));
    var plain = new ProcessBuilder(release.command(flags));
    // A real cluster's settings must not reach these nodes. The tool keeps them from the others.
    plain.environment().keySet().removeIf(name -> name.startsWith("TALLOW_"));
    Trainee others = startProcess(plain, "others");
    layout.nodes().forEach(node -> processOf.put(node, others));
    for (var saver : savers.entrySet()) {
      Member node = layout.withRole(saver.getKey()).getFirst();
      processOf.put(node, startProcess(saver.getValue(), node.name()));
      saved.add(node);
    }
  }

  private Trainee startProcess(ProcessBuilder jvm, String name) throws IOException {
    processes.add(new Trainee(jvm, folder.path().resolve(name + ".log")));
    return processes.getLast();
  }

  private void exercise(TallowClient client) throws IOException {
    start(layout.nodes());
    List<RehearsalLoad> tenants = new ArrayList<>();
    for (int i = 0; i < TENANTS; i++) {
      tenants.add(new RehearsalLoad(client, "fleet" + i, STAGES * ROUNDS_A_STAGE));
      tenants.getLast().begin();
    }
    stage(tenants);

    Member other = layout.withRole(NodeKind.STORAGE).getLast();
    stop(List.of(other));
    stage(tenants);
    start(List.of(other));
    stage(tenants);

    List<Member> struck = layout.nodes().stream().filter(node -> !node.kind().isVoter()).toList();
    for (int i = 0; i < 2; i++) {
      stop(struck);
      start(struck);
      stage(tenants);
    }
    tenants.getFirst().end();
  }

  private static void stage(List<RehearsalLoad> tenants) throws IOException {
    Parallel.forEach(
        tenants,
        TENANTS,
        tenant -> {
          for (int round = 0; round < ROUNDS_A_STAGE; round++) {
            tenant.round();
            if (round == ROUNDS_A_STAGE / 4) {
              tenant.flush();
            } else if (round == ROUNDS_A_STAGE / 2) {
              tenant.changeSchemas();
              tenant.compact();
            }
          }
        });
  }

  private void start(List<Member> nodes) throws IOException {
    for (Member node : nodes) {
      processOf(node).start(node, NodeLauncher.arguments(layout, node, folder.data(node)));
    }
    try (var health = new Health(folder, layout)) {
      Pause.until(
          "the training's nodes",
          PATIENCE,
          () -> {
            for (Trainee process : processes) {
              process.requireAlive();
            }
            return nodes.stream().allMatch(node -> health.isReady(node).orElse(false));
          });
    }
  }

  /** Returns once they no longer answer, or a start would take their last answers for its own. */
  private void stop(List<Member> nodes) throws IOException {
    for (Member node : nodes) {
      processOf(node).stop(node);
    }
    ClusterFolder.awaitFreePorts(layout, nodes::contains);
  }

  private void save() throws IOException {
    stop(saved);
    processes.getFirst().close();
    for (Member node : saved) {
      processOf(node).save();
    }
    for (Member node : saved) {
      processOf(node).awaitImage();
    }
  }

  private Trainee processOf(Member node) {
    return Objects.requireNonNull(processOf.get(node));
  }

  @Override
  public void close() throws IOException {
    processes.forEach(Trainee::close);
    Folders.delete(folder.path());
  }
}
