package io.tallow.cli.cluster;

import io.tallow.cli.server.MovedLeader;
import io.tallow.cli.server.NodeClient;
import io.tallow.cli.server.NodeKind;
import io.tallow.cli.server.UpgradeCheck;
import io.tallow.client.Pause;
import io.tallow.coordinator.raft.RaftPort;
import io.tallow.wire.Address;
import io.tallow.wire.AdminRequest;
import io.tallow.wire.RaftRequest;
import io.tallow.wire.RaftRequest.Standing;
import io.tallow.wire.Reports;
import io.tallow.wire.Role;
import io.tallow.wire.VersionReport;
import io.tallow.wire.netty.Credentials;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.net.URL;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.HttpsURLConnection;
import org.jspecify.annotations.Nullable;

/** Asks a folder's nodes, and their coordinators, whether they serve. */
final class Health implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofSeconds(3);
  private static final Duration PERIOD = Duration.ofMillis(100);

  /** Looking at a process takes time from the cores on which the nodes are starting. */
  private static final int PROCESSES_A_PERIOD = 12;

  private final ClusterFolder folder;
  private final Layout layout;
  private final Optional<Credentials> credentials;
  private @Nullable NodeClient client;
  private boolean hasRefusedRegions;

  Health(ClusterFolder folder, Layout layout) throws IOException {
    this.folder = folder;
    this.layout = layout;
    this.credentials = layout.shared().nodeCredentials();
  }

  /** Another cluster may have this one's ports. A copy of this folder even has its id. */
  private void requireOwn(String clusterId) throws IOException {
    String own = folder.clusterId(layout).orElse(clusterId);
    if (!own.equals(clusterId)) {
      throw new IOException(
          "the coordinators at %s run cluster %s, and %s belongs to cluster %s"
              .formatted(layout.coordinators(), clusterId, folder.path(), own));
    }
    List<Member> coordinators = layout.withRole(NodeKind.COORDINATOR);
    if (coordinators.size() == layout.coordinators().size()
        && MovedLeader.notedOn(folder.path(), layout.coordinators()).isEmpty()
        && coordinators.stream().allMatch(node -> node.pid() != 0 && !node.running())
        && folder.read().withRole(NodeKind.COORDINATOR).stream().noneMatch(Member::running)) {
      throw new IOException(
          "the coordinators at %s were not started from %s"
              .formatted(layout.coordinators(), folder.path()));
    }
  }

  /** Goes by where the copies are now. The options in the folder may not be in force yet. */
  void requireCopiesBeside(String disk) throws IOException {
    List<Reports.Region> regions;
    List<Reports.Node> nodes;
    try {
      regions = regions();
      nodes = nodes();
    } catch (IOException unknown) {
      throw new IOException(
          "cannot tell whether others have the data of %s; start the coordinators and the other disk nodes first: %s"
              .formatted(disk, unknown.getMessage()),
          unknown);
    }

    Set<String> complete =
        nodes.stream()
            .filter(Reports.Node::complete)
            .map(Reports.Node::node)
            .filter(name -> !name.equals(disk))
            .collect(Collectors.toSet());
    long alone =
        regions.stream()
            .filter(region -> region.disks().contains(disk))
            .filter(region -> region.disks().stream().noneMatch(complete::contains))
            .count();
    if (alone > 0) {
      throw new IOException(
          "%s may hold the only copy of %d regions: no other disk node that has them is up and complete"
              .formatted(disk, alone));
    }
    int logs =
        nodes.stream()
            .filter(node -> node.node().equals(disk))
            .mapToInt(Reports.Node::soleLogs)
            .sum();
    if (logs > 0) {
      throw new IOException(
          "%s may hold the only copy of writes in %d logs: too few of their other disk nodes are up and complete"
              .formatted(disk, logs));
    }
  }

  /** A leader has every committed change. So have any two other voters between them (S15). */
  void requireCatalogBeside(Member voter) throws IOException {
    Set<Address> asked = new HashSet<>(Set.of(raftAddress(voter)));
    Deque<Address> toAsk =
        new ArrayDeque<>(layout.coordinators().stream().map(RaftPort::of).toList());
    // By boot id, since two addresses may lead to one voter.
    Map<Long, Standing> others = new HashMap<>();
    while (!toAsk.isEmpty()) {
      Address next = toAsk.removeFirst();
      if (asked.add(next)) {
        standingAt(next)
            .ifPresent(standing -> {
              others.put(standing.bootId(), standing);
              toAsk.addAll(Objects.requireNonNullElse(standing.reachedAt(), List.of()));
            });
      }
    }
    standingAt(raftAddress(voter)).ifPresent(own -> others.remove(own.bootId()));
    List<Standing> whole =
        others.values().stream()
            .filter(peer -> peer.admitted() || (!peer.refilling() && peer.lastIndex() >= 0))
            .filter(peer -> !peer.isArbiter() || peer.fourVoters())
            .toList();
    if (whole.size() < 2 && whole.stream().noneMatch(Standing::leading)) {
      throw new IOException(
          ("%s may hold the only copy of changes to the catalog: no other voter leads, and fewer than two answer with a whole log."
                  + " Start the others first, and check them with `tallow coordinators status`")
              .formatted(voter.name()));
    }
  }

  List<Reports.Node> nodes() throws IOException {
    return report().nodes();
  }

  Reports.Nodes report() throws IOException {
    return client().askLeader(new AdminRequest.ListNodes(), PATIENCE);
  }

  /** Says why no further node should be stopped now, if there is a reason. */
  List<String> unsettled() throws IOException {
    List<Reports.Node> nodes = nodes();
    List<String> reasons = new ArrayList<>();
    nodes.stream()
        .filter(node -> !Set.of("up", "drained").contains(node.state()))
        .forEach(node -> reasons.add(node.node() + " is " + node.state()));
    if (nodes.stream().filter(node -> node.role() == Role.COORDINATOR).count()
        < layout.coordinators().size()) {
      reasons.add("one of the coordinators is missing");
    }
    return reasons;
  }

  List<Reports.Region> regions() throws IOException {
    return client().askLeader(new AdminRequest.ListRegions(null), PATIENCE).regions();
  }

  /** Fails with the reason if this release cannot run beside the nodes that are up. */
  void checkUpgrade() throws IOException {
    UpgradeCheck.run(client(), layout.coordinators());
  }

  /** Turns on a version, or with 0 only asks. */
  VersionReport raiseVersion(int to) throws IOException {
    checkUpgrade();
    return client().askLeader(new AdminRequest.RaiseVersion(to), PATIENCE);
  }

  /** A command that only reads status pages is spared the loading of the network library. */
  synchronized NodeClient client() {
    if (client == null) {
      Stream<Address> moved =
          MovedLeader.notedOn(folder.path(), layout.coordinators()).stream()
              .map(MovedLeader::leader);
      List<Address> known =
          Stream.concat(moved, layout.coordinators().stream()).distinct().toList();
      client = new NodeClient(known, credentials, this::requireOwn);
    }
    return client;
  }

  /** Returns nothing while the node does not answer. */
  Optional<Boolean> isReady(Member node) {
    try {
      int port = node.kind().internalPort(node.port());
      String scheme = credentials.isPresent() ? "https" : "http";
      URL page = URI.create(scheme + "://" + layout.address() + ":" + port + "/ready").toURL();
      var connection = (HttpURLConnection) page.openConnection(Proxy.NO_PROXY);
      if (connection instanceof HttpsURLConnection secure) {
        secure.setSSLSocketFactory(credentials.orElseThrow().clientSockets());
        // As between nodes, a certificate from the cluster's own authority is enough.
        secure.setHostnameVerifier((_, _) -> true);
      }
      connection.setConnectTimeout((int) PATIENCE.toMillis());
      connection.setReadTimeout((int) PATIENCE.toMillis());
      int status = connection.getResponseCode();
      connection.disconnect();
      return Optional.of(status == HttpURLConnection.HTTP_OK);
    } catch (IOException silent) {
      return Optional.empty();
    }
  }

  /** A coordinator's other ports answer before it has read its log. */
  boolean answersItsPeers(Member coordinator) {
    return standingAt(raftAddress(coordinator)).isPresent();
  }

  private Address raftAddress(Member voter) {
    return RaftPort.of(new Address(layout.address(), voter.port()));
  }

  private Optional<Standing> standingAt(Address raft) {
    try {
      return Optional.of(client().ask(raft, new RaftRequest.AskStanding(null), PATIENCE));
    } catch (IOException silent) {
      return Optional.empty();
    }
  }

  /**
   * Waits for nodes to pass a test, and returns those that have not by the time limit. It fails
   * soon if one of them stops.
   */
  List<Member> await(List<Member> nodes, Predicate<Member> test, Duration limit)
      throws IOException {
    long deadline = System.nanoTime() + limit.toNanos();
    Deque<Member> waiting = new ArrayDeque<>(nodes);
    int looked = 0;
    while (!waiting.isEmpty() && System.nanoTime() < deadline) {
      if (test.test(waiting.getFirst())) {
        waiting.removeFirst();
        continue;
      }
      for (int i = 0; i < Math.min(nodes.size(), PROCESSES_A_PERIOD); i++) {
        Member node = nodes.get(looked++ % nodes.size());
        if (!node.running()) {
          throw folder.stopped(node);
        }
      }
      Pause.sleep(PERIOD);
    }
    return waiting.stream().filter(test.negate()).toList();
  }

  /** Waits until these nodes are ready and every region is open. */
  void awaitServing(List<Member> nodes) throws IOException {
    awaitReady(nodes, Set.of("open"));
    if (hasRefusedRegions) {
      throw new IOException("after accept-loss, the disks could not prove the rows of some tables");
    }
  }

  /** The same until every region is in one of these states. */
  void awaitReady(List<Member> nodes, Set<String> states) throws IOException {
    Duration limit = Duration.ofSeconds(120 + 2L * nodes.size());
    List<Member> late = await(nodes, node -> isReady(node).orElse(false), limit);
    if (!late.isEmpty()) {
      throw new IOException(
          "not ready after %d s: %s (see %s)"
              .formatted(
                  limit.toSeconds(),
                  String.join(", ", late.stream().map(Member::name).toList()),
                  folder.log(late.getFirst())));
    }
    Pause.until(
        "the coordinators to join and every region to open",
        limit,
        () -> {
          List<Reports.Region> regions = regions();
          if (regions.isEmpty()) {
            return haveCoordinatorsJoined(nodes);
          }
          hasRefusedRegions = regions.stream().anyMatch(Reports.Region::isRefused);
          boolean allOpen =
              regions.stream()
                  .allMatch(region -> region.isRefused() || states.contains(region.state()));
          if (!allOpen) {
            // Each listing takes the leader's time, just when it has regions to open.
            Pause.sleep(Duration.ofMillis(Math.min(regions.size() / 5, 2000)));
          }
          return allOpen;
        });
  }

  /** A new cluster takes no database until they have, though each is ready before. */
  private boolean haveCoordinatorsJoined(List<Member> started) throws IOException {
    return nodes().stream().filter(node -> node.role() == Role.COORDINATOR).count()
        >= started.stream().filter(node -> node.kind() == NodeKind.COORDINATOR).count();
  }

  @Override
  public synchronized void close() {
    if (client != null) {
      client.close();
    }
  }
}
