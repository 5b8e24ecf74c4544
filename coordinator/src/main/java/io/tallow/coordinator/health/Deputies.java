package io.tallow.coordinator.health;

import io.tallow.coordinator.CoordinatorConfig;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Node;
import io.tallow.model.Backoff;
import io.tallow.model.version.Feature;
import io.tallow.wire.Metric;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Role;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Says which disk node is each cell's <em>deputy</em>: the one that talks to the leader for the
 * cell, so that the leader's traffic follows the number of cells and not of nodes.
 *
 * <p>A deputy holds nothing durable and decides nothing, so the choice is not replicated, and two
 * nodes may act for one cell while a change spreads. Every leader ranks a cell's disk nodes alike,
 * so an election normally moves no deputy. Nodes learn theirs from their probes. A cell may have
 * none, and its nodes then deal with the leader.
 */
public final class Deputies {
  private static final Logger LOG = LoggerFactory.getLogger(Deputies.class);

  /** Gateways belong to no cell, and share the deputies of so many. */
  private static final int CELLS_WITH_GATEWAYS = 8;

  /** How often a cell looks for its first choice. */
  private static final long TENURE = 30 * Health.SECOND;

  /** How long a node that failed as a deputy goes last. Each change costs a cell's handshakes. */
  private static final Backoff DISFAVOUR =
      Backoff.doubling(Duration.ofNanos(TENURE), Duration.ofMinutes(15));

  private record Failure(long at, int inARow) {
    long countsUntil() {
      return at + DISFAVOUR.after(inARow).toNanos();
    }
  }

  private static final class Seat {
    @Nullable NodeIdentity holder;
    long chosenAt = Health.NEVER;
  }

  private final ClusterState committed;
  private final Health health;
  private final CoordinatorConfig config;
  private final List<Seat> seats = new ArrayList<>();
  private final Map<String, Failure> failures = new HashMap<>();

  Deputies(ClusterState committed, Health health, CoordinatorConfig config) {
    this.committed = committed;
    this.health = health;
    this.config = config;
  }

  public @Nullable NodeIdentity ofCell(int cell) {
    return cell < seats.size() ? seats.get(cell).holder : null;
  }

  /** Whether the cell has a deputy, and work that is in a hurry should wait for it. */
  public boolean isPrompt(int cell) {
    NodeIdentity holder = ofCell(cell);
    return holder != null && (!isLate(holder) || health.seemsLinkFull());
  }

  /** Returns the deputy that this node turns to. A deputy is its own, and a voter has none. */
  public @Nullable NodeIdentity of(Node node) {
    return switch (node.role()) {
      case STORAGE, DISK -> ofCell(node.cell());
      case GATEWAY ->
          ofCell(
              Math.floorMod(
                  node.name().hashCode(), Math.clamp(seats.size(), 1, CELLS_WITH_GATEWAYS)));
      case COORDINATOR, ARBITER -> null;
    };
  }

  public List<Metric> metrics() {
    List<Metric> metrics = new ArrayList<>();
    for (int cell = 0; cell < seats.size(); cell++) {
      NodeIdentity holder = ofCell(cell);
      if (holder != null) {
        Map<String, String> labels = Map.of("cell", Integer.toString(cell), "node", holder.name());
        metrics.add(new Metric("tallow_deputy", "Names a cell's deputy", labels, 1));
      }
    }
    return metrics;
  }

  /** Has another node take over from a deputy that did not do its job in time. */
  public void passOver(String deputy) {
    for (int cell = 0; cell < seats.size(); cell++) {
      NodeIdentity holder = ofCell(cell);
      if (holder != null && holder.name().equals(deputy)) {
        LOG.info("passing over {} as the deputy of cell {}", deputy, cell);
        Failure last = failures.get(deputy);
        int before = last == null ? 0 : last.inARow() - (health.now < last.countsUntil() ? 1 : 0);
        failures.put(deputy, new Failure(health.now, before + 1));
        choose(cell);
      }
    }
  }

  /** The cells from 0 that should have deputies. One cell or one host gains nothing by them. */
  int countCells() {
    int cells = committed.sites().countCells();
    boolean areOfUse = (cells > 1 || config.deputiesAlways()) && committed.sites().countHosts() > 1;
    return areOfUse && Feature.DEPUTIES.isOn(committed.version()) ? cells : 0;
  }

  /** Replaces the deputies that are given up, impaired or leaving. */
  void review() {
    int cells = countCells();
    while (seats.size() > cells) {
      seats.removeLast();
    }
    while (seats.size() < cells) {
      seats.add(new Seat());
    }
    failures.values().removeIf(last -> health.now - last.countsUntil() > 4 * TENURE);
    for (int cell = 0; cell < cells; cell++) {
      Seat seat = seats.get(cell);
      long age = health.now - seat.chosenAt;
      if (seat.holder != null && !stays(seat.holder, cell)) {
        passOver(seat.holder.name());
      } else if (age > (seat.holder == null ? Health.SECOND : TENURE)) {
        choose(cell);
      }
    }
  }

  private boolean stays(NodeIdentity holder, int cell) {
    Node node = committed.findNode(holder.name());
    return node != null && node.identity().equals(holder) && node.cell() == cell && isFit(node);
  }

  /**
   * Lateness alone unseats nobody. A new deputy is late with its cell's handshakes, and so would be
   * the next. A verdict allows for the pauses that are usual.
   */
  private boolean isFit(Node disk) {
    NodeWatch watch = health.find(disk.name());
    return watch != null
        && !disk.draining()
        && disk.identity().address().port() != 0
        && !watch.gone
        && !watch.finding.verdict().isWorseThan(HealthState.SUSPECT);
  }

  /** A voter's host goes late: its link carries Raft, and its loss is work enough. */
  private void choose(int cell) {
    Set<String> votersHosts =
        committed.nodes(Role.COORDINATOR).stream()
            .map(node -> node.identity().host())
            .collect(Collectors.toSet());
    Seat seat = seats.get(cell);
    NodeIdentity holder = seat.holder;
    Comparator<NodeIdentity> rank =
        Comparator.<NodeIdentity, Boolean>comparing(disk -> !disk.equals(holder) && isLate(disk))
            .thenComparingLong(this::failedAt)
            .thenComparing(disk -> !disk.equals(holder) && isInDoubt(disk))
            .thenComparing(disk -> votersHosts.contains(disk.host()))
            .thenComparingInt(Deputies::lot);
    seat.chosenAt = health.now;
    seat.holder =
        committed.sites().inCell(cell, Role.DISK).stream()
            .filter(this::isFit)
            .map(Node::identity)
            .min(rank)
            .orElse(null);
  }

  private long failedAt(NodeIdentity disk) {
    Failure last = failures.get(disk.name());
    return last == null || health.now >= last.countsUntil() ? Health.NEVER : last.at();
  }

  private boolean isLate(NodeIdentity disk) {
    NodeWatch watch = health.find(disk.name());
    return watch == null || !health.isUp(watch);
  }

  private boolean isInDoubt(NodeIdentity disk) {
    NodeWatch watch = health.find(disk.name());
    return watch == null || watch.finding.verdict() != HealthState.HEALTHY;
  }

  /** Names often run in the order of racks, and the first of each cell would share one. */
  private static int lot(NodeIdentity disk) {
    return disk.name().hashCode() * 0x9e3779b1;
  }
}
