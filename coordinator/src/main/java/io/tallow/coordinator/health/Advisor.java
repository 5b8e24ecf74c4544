package io.tallow.coordinator.health;

import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Node;
import io.tallow.wire.Address;
import io.tallow.wire.ArchiveState;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Probe;
import io.tallow.wire.Role;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Tells nodes, with each probe, whether to stand aside and which others to keep an eye on. */
final class Advisor {
  private static final int MOST_WATCHED = 8;
  private static final int MOST_EXAMINED = 2;
  private static final int YARDSTICKS = 3;
  private static final int RELAYS_AT_ONCE = 3;
  private static final int GATEWAYS_AT_ONCE = 16;

  /**
   * Clients that a fault drove to one gateway would stay there. It lets some go while its loop has
   * less than this share of the average gateway's idle time.
   */
  private static final double CROWDED_IDLE_SHARE = 0.75;

  /**
   * A request passes its gateway's loop several times. If that loop lags by this much, and four
   * times as much as most gateways' do, the gateway sends its clients away before they time out.
   */
  private static final long FAR_BEHIND_MILLIS = 200;

  private static final int TIMES_THE_USUAL_LAG = 4;

  private final ClusterState state;
  private final Liveness liveness;
  private final Fitness fitness;
  private final NodeIdentity self;
  private List<Address> forGateways = List.of();
  private List<Address> forFollowers = List.of();
  private List<Address> someDisks = List.of();
  private Probe.@Nullable Gateways gateways;
  private long relaysSuggested;
  private double crowdedFrom = Double.MAX_VALUE;
  private long farBehindFrom = Long.MAX_VALUE;

  Advisor(ClusterState state, Liveness liveness, Fitness fitness, NodeIdentity self) {
    this.state = state;
    this.liveness = liveness;
    this.fitness = fitness;
    this.self = self;
  }

  Probe.Advice adviceFor(NodeIdentity node, NodeWatch watch) {
    String name = node.name();
    List<Address> relays =
        liveness.health.anyCut || missesARunningPeer(watch) ? someDisks : List.of();
    return switch (node.role()) {
      case STORAGE ->
          relays.isEmpty() ? Probe.Advice.NONE : new Probe.Advice(false, List.of(), relays);
      case DISK ->
          watch.finding.verdict().isImpaired() || !relays.isEmpty()
              ? new Probe.Advice(fitness.shouldStandAside(name), List.of(), relays)
              : Probe.Advice.NONE;
      case GATEWAY ->
          new Probe.Advice(
              fitness.shouldStandAside(name)
                  || hasHandedOver()
                  || isUnheard(node)
                  || isHeldBack(name)
                  || lagMillis(name) > farBehindFrom,
              forGateways,
              relays,
              node.host().equals(self.host()) && liveness.health.hosts().size() > 2,
              fitness.load(name) > crowdedFrom,
              gateways);
      case ARBITER -> Probe.Advice.NONE;
      case COORDINATOR ->
          name.equals(self.name())
              ? Probe.Advice.NONE
              : new Probe.Advice(false, forFollowers, List.of());
    };
  }

  private boolean hasHandedOver() {
    ArchiveState archive = state.archive();
    return archive != null && archive.refusesQueries();
  }

  /** A node that should stand aside is not delegated, so one advice suits all the others. */
  Probe.Advice adviceForCell(List<NodeWatch> members) {
    return liveness.health.anyCut || members.stream().anyMatch(this::missesARunningPeer)
        ? new Probe.Advice(false, List.of(), someDisks)
        : Probe.Advice.NONE;
  }

  /** A cut is reported only after seconds, and the node may know no relay until then. */
  private boolean missesARunningPeer(NodeWatch node) {
    List<Address> silent = node.reply == null ? null : node.reply.silentPeers();
    return silent != null
        && silent.stream()
            .map(liveness.health.byAddress::get)
            .anyMatch(peer -> peer != null && liveness.health.isUp(peer));
  }

  /** A node knows only those that it calls, and the way around a cut may be through another. */
  private List<Address> nextRelays() {
    List<Node> disks = state.nodes(Role.DISK);
    return Stream.generate(() -> disks.get(Math.floorMod(relaysSuggested++, disks.size())))
        .limit(Math.min(RELAYS_AT_ONCE, disks.size()))
        .map(disk -> disk.identity().address())
        .toList();
  }

  private Probe.Gateways nextGateways() {
    List<Node> all = state.nodes(Role.GATEWAY);
    int pages = Math.max(1, Math.ceilDiv(all.size(), GATEWAYS_AT_ONCE));
    int page = gateways == null ? 0 : (gateways.page() + 1) % pages;
    return new Probe.Gateways(
        page,
        pages,
        all.stream()
            .skip((long) page * GATEWAYS_AT_ONCE)
            .limit(GATEWAYS_AT_ONCE)
            .map(gateway -> gateway.identity().address())
            .toList());
  }

  /** A gateway's cold code would get its whole share of clients while its host is still full. */
  private boolean isHeldBack(String name) {
    Health health = liveness.health;
    NodeWatch gateway = health.find(name);
    if (gateway == null || !gateway.isHeldBack) {
      return false;
    }
    List<Node> all = state.nodes(Role.GATEWAY);
    long better =
        all.stream()
            .map(other -> health.find(other.name()))
            .filter(other ->
                other != null && health.isUp(other) && !health.isStarting(health.hostOf(other)))
            .count();
    gateway.isHeldBack = health.isStarting(health.hostOf(gateway)) && 2 * better >= all.size();
    return gateway.isHeldBack;
  }

  private long lagMillis(String name) {
    NodeWatch node = liveness.health.find(name);
    return node == null ? 0 : node.cores().lagMillis();
  }

  /** A gateway that does not answer could take no clients, so it counts as the furthest behind. */
  private long usualLagOfGateways() {
    List<Node> all = state.nodes(Role.GATEWAY);
    return all.stream()
        .mapToLong(node -> liveness.isUp(node.name()) ? lagMillis(node.name()) : Integer.MAX_VALUE)
        .sorted()
        .skip(all.size() / 2)
        .findFirst()
        .orElse(0);
  }

  /** A probe may still reach a node whose answers reach nobody. */
  private boolean isUnheard(NodeIdentity node) {
    return !liveness.isUp(node.name())
        && liveness.finding(node.name()).verdict() == HealthState.DEAD
        && !fitness.isTrusted(node.name());
  }

  /**
   * Every gateway tries the nodes on probation, though no client may lead it there. Followers
   * measure the leader against a few other hosts, and try the nodes that it complains of, which
   * nobody else may call.
   */
  void refresh() {
    someDisks = nextRelays();
    gateways = nextGateways();
    double usualLoad =
        state.nodes(Role.GATEWAY).stream()
            .filter(gateway -> liveness.isUp(gateway.name()))
            .mapToDouble(gateway -> fitness.load(gateway.name()))
            .average()
            .orElse(100);
    crowdedFrom = 100 - CROWDED_IDLE_SHARE * (100 - usualLoad);
    farBehindFrom = Math.max(FAR_BEHIND_MILLIS, TIMES_THE_USUAL_LAG * usualLagOfGateways());
    forGateways =
        liveness.health.nodes().stream()
            .filter(node ->
                node.finding.verdict() == HealthState.PROBATION
                    && node.identity.role() == Role.STORAGE)
            .limit(MOST_WATCHED)
            .map(node -> node.identity.address())
            .toList();
    Probe.Reply own = liveness.lastReply(self.name());
    List<Probe.Complaint> complaints = own == null ? List.of() : own.complaints();
    Stream<Address> cut =
        complaints.stream().filter(Probe.Complaint::cut).map(Probe.Complaint::peer);
    Stream<Address> yardsticks =
        liveness.health.hosts().stream()
            .filter(host -> !host.name.equals(self.host()))
            .filter(host -> !host.nodes.getFirst().isDead())
            .limit(YARDSTICKS)
            .map(host -> host.nodes.getFirst().identity.address());
    forFollowers =
        Stream.of(
                Stream.of(self.address()),
                yardsticks,
                cut.limit(MOST_WATCHED),
                inNeedOfAnObserver(complaints))
            .flatMap(addresses -> addresses)
            .distinct()
            .toList();
  }

  /** Only a few, or a follower would find most of its peers late. Gateways have no other caller. */
  private Stream<Address> inNeedOfAnObserver(List<Probe.Complaint> complaints) {
    return complaints.stream()
        .filter(complaint -> !complaint.cut())
        .flatMap(complaint -> Stream.ofNullable(liveness.health.byAddress.get(complaint.peer())))
        .map(node -> node.identity)
        .sorted(
            Comparator.comparing((NodeIdentity node) -> node.role() != Role.GATEWAY)
                .thenComparing(node -> node.role() != Role.STORAGE))
        .limit(MOST_EXAMINED)
        .map(NodeIdentity::address);
  }
}
