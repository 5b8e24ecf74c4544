package io.tallow.coordinator.disks;

import io.tallow.coordinator.CoordinatorConfig;
import io.tallow.coordinator.consensus.Term;
import io.tallow.coordinator.health.Fitness;
import io.tallow.coordinator.health.HealthState;
import io.tallow.coordinator.health.Liveness;
import io.tallow.coordinator.placement.DiskChooser;
import io.tallow.coordinator.procedures.Context;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.IdTable;
import io.tallow.coordinator.state.Lease;
import io.tallow.coordinator.state.Node;
import io.tallow.coordinator.state.TopologyMemo;
import io.tallow.disk.client.Replicas;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.CoordinatorRequest.ChooseDisks;
import io.tallow.wire.CoordinatorRequest.Disks;
import io.tallow.wire.DiskHealth;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Placement;
import io.tallow.wire.Role;
import io.tallow.wire.Segment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Offers a writer the disk nodes for its next segment, and evens out the logs on each. */
public final class SegmentDisks {
  /** An offer counts as a log until its writer has had time to open it. */
  private static final Duration OFFER_TIME = Duration.ofSeconds(1);

  /** A replica that fails together with its writer leaves the seal no other to spare (S12). */
  private enum Nearness {
    APART,
    SAME_RACK,
    SAME_HOST;

    boolean exceeds(Nearness other) {
      return compareTo(other) > 0;
    }
  }

  private final Term term;
  private final Context context;
  private final ClusterState state;
  private final Liveness liveness;
  private final Fitness fitness;
  private final LogQuorums quorums;
  private final Map<String, Integer> offers = new HashMap<>();

  /**
   * Whether a lease's open segment has all its replicas, in its cell, and apart from it and from
   * each other. It outlasts other logs' rolls, of which a large cluster has many each second.
   */
  private record Placing(long segmentId, boolean isGood) {}

  /** By lease. */
  private final TopologyMemo<IdTable<Placing>> placings;

  /** By cell: the fewest open logs on any of its disk nodes. */
  private final TopologyMemo<Map<Integer, Integer>> fewestLogs;

  public SegmentDisks(Term term, Context context) {
    this.term = term;
    this.context = context;
    state = context.state();
    liveness = context.liveness();
    fitness = context.fitness();
    quorums = new LogQuorums(context);
    placings = TopologyMemo.ofNodes(state, IdTable::new);
    fewestLogs = new TopologyMemo<>(state, HashMap::new);
  }

  /**
   * A disk in doubt is offered only to make up the replicas, an impaired one only to make up the
   * copies, and one whose syncs take over a second only to make up a quorum.
   */
  public Disks choose(ChooseDisks request) {
    CoordinatorConfig config = context.config();
    Lease writer = state.leases().find(request.lease());
    int cell = writer == null ? 0 : state.cellOf(writer.node().name());
    int wanted = quorums.replicas();
    Predicate<Node> usable =
        disk -> fitness.isUsable(disk) && !request.avoid().contains(disk.name());
    Predicate<Node> good = usable.and(this::isGood);
    List<NodeIdentity> keep = context.domains().ofWidth(wanted).oneOfEach(request.keep());
    List<NodeIdentity> disks = keep;
    for (Nearness most : List.of(Nearness.APART, Nearness.SAME_RACK)) {
      for (Predicate<Node> able : List.of(good, usable.and(this::beatsANearerDisk))) {
        if (writer != null && disks.size() < wanted) {
          Predicate<Node> far = disk -> !nearness(disk.identity(), writer).exceeds(most);
          disks = among(able.and(far), wanted).chooseWithin(cell, disks);
        }
      }
    }
    if (disks.size() < wanted) {
      disks = among(good, wanted).choose(cell, disks);
    }
    if (disks.size() < wanted) {
      disks = among(usable.and(this::isUnimpaired), wanted).choose(cell, disks);
    }
    if (disks.size() < config.copies()) {
      disks = among(usable.and(this::isQuick), config.copies()).choose(cell, disks);
    }
    if (disks.size() < config.fewestCopies()) {
      disks = among(usable, config.copies()).choose(cell, disks);
    }
    if (disks.size() < config.fewestCopies()) {
      disks = among(fullDisksFor(writer, request.avoid())::contains, wanted).choose(cell, disks);
    }
    if (disks.size() < config.fewestCopies()) {
      throw new TallowException(
          ErrorCode.UNAVAILABLE,
          "disk nodes on %d %s must be up"
              .formatted(config.fewestCopies(), context.domains().plural()));
    }
    disks.subList(keep.size(), disks.size()).forEach(disk -> noteOffer(disk.name()));
    return quorums.offer(writer, disks, wanted);
  }

  /**
   * Full disks take no writes, but a log must be open on some before queries can be served (S13).
   * One that is gets none, or it would roll from one to the next.
   */
  private List<Node> fullDisksFor(@Nullable Lease writer, List<String> avoid) {
    Segment open = writer == null ? null : writer.lastSegment();
    List<NodeIdentity> replicas = open == null ? List.of() : open.replicas();
    if (replicas.stream().filter(liveness::answersAs).count() >= context.config().fewestCopies()) {
      return List.of();
    }
    // A writer names a replica once for refusing its entries, and again if it cannot reach it.
    List<String> unreachable = new ArrayList<>(avoid);
    replicas.forEach(replica -> unreachable.remove(replica.name()));
    return fitness.disksFullOrNot().stream()
        .filter(disk -> !unreachable.contains(disk.name()))
        .toList();
  }

  /**
   * Whether a replica of an open segment is its only one, or could be lost together with another.
   * It is also misplaced outside its writer's cell, or beside its writer, while a better disk could
   * take its place.
   */
  boolean isMisplaced(Lease writer, String disk) {
    if (isKnownToBeWellPlaced(writer) || !isOpenOn(writer, disk)) {
      return false;
    }
    Segment open = writer.segments().getLast();
    if (LoneSegments.isLone(context, open)
        || (open.replicas().getFirst().name().equals(disk) && quorums.shouldAskAgain(writer))) {
      return true;
    }

    List<NodeIdentity> apart =
        context.domains().ofWidth(open.replicas().size()).oneOfEach(open.replicas());
    if (!Replicas.includes(apart, disk)) {
      return true;
    }
    int cell = state.cellOf(writer.node().name());
    List<NodeIdentity> others = Replicas.without(apart, disk);
    boolean outside = state.cellOf(disk) != cell;
    NodeIdentity replica =
        apart.stream().filter(each -> each.name().equals(disk)).findAny().orElseThrow();
    Nearness present = nearness(replica, writer);
    return (outside || present != Nearness.APART)
        && state.sites().inCell(cell, Role.DISK).stream()
            .anyMatch(node ->
                (present.exceeds(nearness(node.identity(), writer))
                        ? beatsANearerDisk(node)
                        : outside && isGood(node))
                    && context.domains().isApartFromAll(node.identity(), others)
                    && fitness.isUsable(node));
  }

  private boolean isKnownToBeWellPlaced(Lease writer) {
    Segment open = writer.lastSegment();
    if (open == null) {
      return false;
    }
    Placing known = placings.get().get(writer.id());
    if (known == null || known.segmentId() != open.id()) {
      known = new Placing(open.id(), isWellPlaced(writer, open));
      placings.get().put(writer.id(), known);
    }
    return known.isGood();
  }

  private boolean isWellPlaced(Lease writer, Segment open) {
    if (!quorums.isAsWanted(open)) {

      return false;
    }
    List<NodeIdentity> replicas = open.replicas();
    int cell = state.cellOf(writer.node().name());
    return context.domains().ofWidth(replicas.size()).oneOfEach(replicas).size() == replicas.size()
        && replicas.stream()
            .allMatch(disk ->
                state.cellOf(disk.name()) == cell && nearness(disk, writer) == Nearness.APART);
  }

  /**
   * A log that should leave this disk for one with far fewer, or null. A disk that was away has
   * none, and its host's share of the work would otherwise stay with the others.
   */
  @Nullable Lease surplusOn(String disk) {
    int logs = logsOn(disk);
    int farFewer = logs - logs / 5 - 1;
    int cell = state.cellOf(disk);
    if (fewestLogs.get().computeIfAbsent(cell, this::fewestLogsIn) >= farFewer) {
      return null;
    }
    for (Node other : state.sites().inCell(cell, Role.DISK)) {
      if (logsOn(other.name()) < farFewer
          && fitness.isUsable(other)
          && !fitness.isCold(other.name())
          && isGood(other)) {
        for (Lease log : state.leases().onDisk(disk)) {
          if (isOpenOn(log, disk)
              && !nearness(other.identity(), log)
                  .exceeds(nearness(state.node(disk).identity(), log))
              && context
                  .domains()
                  .isApartFromAll(
                      other.identity(),
                      Replicas.without(log.segments().getLast().replicas(), disk))) {
            return log;
          }
        }
      }
    }
    return null;
  }

  private int fewestLogsIn(int cell) {
    return state.sites().inCell(cell, Role.DISK).stream()
        .mapToInt(disk -> state.leases().countOpenOn(disk.name()))
        .min()
        .orElse(0);
  }

  private Nearness nearness(NodeIdentity disk, Lease writer) {
    if (context.config().copies() == 1 || context.domains().areApart(disk, writer.node())) {
      return Nearness.APART;
    }
    return context.domains().shareHost(disk, writer.node())
        ? Nearness.SAME_HOST
        : Nearness.SAME_RACK;
  }

  private DiskChooser among(Predicate<Node> able, int count) {
    return new DiskChooser(context.domains().ofWidth(count), able, this::logsOn, context.random());
  }

  private int logsOn(String disk) {
    return state.leases().countOpenOn(disk) + offers.getOrDefault(disk, 0);
  }

  private static boolean isOpenOn(Lease lease, String disk) {
    Segment last = lease.lastSegment();
    return lease.isLive() && last != null && Replicas.includes(last.replicas(), disk);
  }

  private void noteOffer(String disk) {
    offers.merge(disk, 1, Integer::sum);
    term.schedule(
        OFFER_TIME,
        () -> offers.computeIfPresent(disk, (_, count) -> count == 1 ? null : count - 1));
  }

  private boolean isGood(Node disk) {
    return isQuick(disk) && fitness.isTrusted(disk.name());
  }

  /** Probation can last for minutes, and a log with four replicas need not wait for its slowest. */
  private boolean beatsANearerDisk(Node disk) {
    return isGood(disk)
        || (quorums.replicas() > Placement.MOST_REGULAR
            && isQuick(disk)
            && liveness.finding(disk.name()).verdict() == HealthState.PROBATION);
  }

  private boolean isUnimpaired(Node disk) {
    return isQuick(disk) && !fitness.shouldStandAside(disk.name());
  }

  private boolean isQuick(Node disk) {
    DiskHealth health = DiskStandings.health(liveness, disk.name());
    return health == null || !health.slow();
  }
}
