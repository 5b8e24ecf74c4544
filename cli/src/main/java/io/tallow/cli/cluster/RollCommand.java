package io.tallow.cli.cluster;

import io.tallow.cli.common.Units;
import io.tallow.cli.server.NodeClient;
import io.tallow.cli.server.NodeKind;
import io.tallow.client.Pause;
import io.tallow.model.version.VersionRange;
import io.tallow.wire.AdminRequest;
import io.tallow.wire.Operation;
import io.tallow.wire.Reports;
import io.tallow.wire.Role;
import io.tallow.wire.netty.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Restarts a folder's nodes one by one, under load. */
@Command(
    name = "roll",
    description = {
      "Restart the nodes one at a time without an outage, as for an upgrade.",
      "A storage node hands its regions over first. Each step waits until the cluster is whole."
    })
final class RollCommand implements Callable<Integer> {
  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final Duration HEALING_LIMIT = Duration.ofMinutes(10);

  /** The promised time of a recovery. */
  private static final Duration LOST_AFTER = Duration.ofSeconds(60);

  /** The regions that could not open before the roll began. They must not bar an upgrade. */
  private Set<Long> lost = Set.of();

  @Mixin ClusterFolder folder = new ClusterFolder();

  @Option(names = "--role", description = "Only the nodes of this role.")
  @Nullable NodeKind role;

  @Option(
      names = "--settle",
      paramLabel = "DURATION",
      converter = Units.ToDuration.class,
      description =
          "How long a restarted gateway or coordinator warms up before it may get another's work."
              + " Default: 10s.")
  Duration settle = Duration.ofSeconds(10);

  @Override
  public Integer call() throws IOException {
    Layout layout = folder.read();
    try (var health = new Health(folder, layout)) {
      int version = clusterVersion(health);
      if (!VersionRange.OF_THIS_BUILD.contains(version)) {
        throw new IOException(
            "the cluster runs at version %d, and this build speaks %s"
                .formatted(version, VersionRange.OF_THIS_BUILD));
      }
      new Supervisor(folder).requireFollowsReleases();
      finishInterruptedRestart(health);
      if (Files.exists(note())) {
        String name = Files.readString(note()).strip();
        putBack(health, name, _ -> {}, true);
        System.out.println("undrained " + name + ", which an earlier roll had left drained");
      }
      lost = findLostRegions(health);
      for (Member node : layout.nodes()) {
        if (role == null || role == node.kind()) {
          roll(health, node.name());
          if (node.kind() == NodeKind.GATEWAY || node.kind() == NodeKind.COORDINATOR) {
            Pause.sleep(settle);
          }
        }
      }
      awaitWhole(health);
    }
    return 0;
  }

  private void roll(Health health, String name) throws IOException {
    awaitWhole(health);
    long start = System.nanoTime();
    List<String> storage =
        health.nodes().stream()
            .filter(node -> node.role() == Role.STORAGE && node.state().equals("up"))
            .map(Reports.Node::node)
            .toList();
    // A region that cannot open cannot be moved either, so its owner's regions fail over.
    boolean ownsLost =
        !lost.isEmpty()
            && health.regions().stream()
                .anyMatch(region -> lost.contains(region.regionId()) && name.equals(region.node()));
    boolean drain = storage.contains(name) && storage.size() > 1 && !ownsLost;
    if (drain) {
      DurableFiles.replace(note(), name + "\n");
      run(health.client(), new Operation.Drain(name));
    }
    putBack(health, name, this::stop, drain);
    System.out.printf(
        Locale.ROOT, "restarted %s in %.1f s%n", name, (System.nanoTime() - start) / 1e9);
  }

  private void putBack(Health health, String name, Restart.Stop stop, boolean drained)
      throws IOException {
    new Restart(folder, name)
        .run(
            Release.own(),
            stop,
            _ -> {},
            (_, node) -> health.awaitReady(List.of(node), Set.of("open", "opening")));
    Files.deleteIfExists(stopNote());
    if (drained) {
      run(health.client(), new Operation.Undrain(name));
      Files.deleteIfExists(note());
    }
  }

  private void stop(Member node) throws IOException {
    DurableFiles.replace(stopNote(), node.name() + "\n" + node.pid() + "\n");
    ClusterFolder.stop(node);
  }

  /** There may be no leader without the node that an interrupted roll has stopped. */
  private int clusterVersion(Health health) throws IOException {
    try {
      return health.raiseVersion(0).version();
    } catch (IOException unanswered) {
      if (!Files.exists(stopNote())) {
        throw unanswered;
      }
      finishInterruptedRestart(health);
      return health.raiseVersion(0).version();
    }
  }

  private void finishInterruptedRestart(Health health) throws IOException {
    if (!Files.exists(stopNote())) {
      return;
    }
    List<String> noted = Files.readAllLines(stopNote());
    Restart.Stop ifStillStopping =
        node -> {
          if (Long.toString(node.pid()).equals(noted.getLast())) {
            ClusterFolder.stop(node);
          }
        };
    putBack(health, noted.getFirst(), ifStillStopping, false);
  }

  /** Names the node that a roll has stopped, and its process then. */
  private Path stopNote() {
    return folder.path().resolve("stopped-by-roll");
  }

  /** Names the node that a roll has drained, to tell it from one that an operator has. */
  private Path note() {
    return folder.path().resolve("drained-by-roll");
  }

  /** Gives the regions that are still opening after every node has been up for a minute. */
  private static Set<Long> findLostRegions(Health health) throws IOException {
    long deadline = System.nanoTime() + LOST_AFTER.toNanos();
    List<Reports.Region> stuck = health.regions();
    for (int round = 1; health.unsettled().isEmpty(); round++) {
      Set<Long> earlier = idsOf(stuck);
      stuck =
          health.regions().stream()
              .filter(
                  region -> region.state().equals("opening") && earlier.contains(region.regionId()))
              .toList();
      Optional<String> description = ClosedRegions.describe(stuck);
      if (description.isEmpty() || System.nanoTime() - deadline > 0) {
        description.ifPresent(why -> System.err.println("going on, although " + why));
        return idsOf(stuck);
      }
      if (round % 5 == 0) {
        System.err.println("waiting, because " + description.get());
      }
      Pause.sleep(Duration.ofSeconds(1));
    }
    return Set.of();
  }

  private static Set<Long> idsOf(List<Reports.Region> regions) {
    return regions.stream().map(Reports.Region::regionId).collect(Collectors.toSet());
  }

  private void awaitWhole(Health health) throws IOException {
    long deadline = System.nanoTime() + HEALING_LIMIT.toNanos();
    for (int round = 1; ; round++) {
      List<String> unsettled = new ArrayList<>(health.unsettled());
      ClosedRegions.describe(
              health.regions().stream()
                  .filter(region ->
                      !(lost.contains(region.regionId()) && region.state().equals("opening")))
                  .toList())
          .ifPresent(unsettled::add);
      if (unsettled.isEmpty()) {
        return;
      }
      if (System.nanoTime() > deadline) {
        throw new IOException("not going on, because " + String.join(", ", unsettled));
      }
      if (round % 50 == 0) {
        System.err.println("waiting, because " + String.join(", ", unsettled));
      }
      Pause.sleep(Duration.ofMillis(100));
    }
  }

  private static void run(NodeClient client, Operation operation) throws IOException {
    Reports.Procedure procedure =
        client.askLeader(
            new AdminRequest.StartOperation(operation, UUID.randomUUID().toString()), PATIENCE);
    while (procedure.finishedAtMillis() == 0) {
      procedure = client.askLeader(new AdminRequest.AwaitProcedure(procedure.id(), 500), PATIENCE);
    }
    if (!procedure.state().equals("succeeded")) {
      throw new IOException(
          procedure.type() + " of " + procedure.target() + " failed: " + procedure.error());
    }
  }
}
