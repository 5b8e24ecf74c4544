package io.tallow.coordinator.health;

import io.tallow.coordinator.CoordinatorConfig;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Node;
import io.tallow.model.version.Feature;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Role;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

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
  /** Gateways belong to no cell, and share the deputies of so many. */
  private static final int CELLS_WITH_GATEWAYS = 8;

  /** How long a node that failed as a deputy goes last, and a stand-in keeps the role. */
  private static final long TENURE = 30 * Health.SECOND;

  private static final class Seat {
    @Nullable NodeIdentity holder;
    long chosenAt = Health.NEVER;
  }

  private final ClusterState committed;
  private final Health health;
  private final CoordinatorConfig config;
  private final List<Seat> seats = new ArrayList<>();
  private final Map<String, Long> passedOverAt = new HashMap<>();

  Deputies(ClusterState committed, Health health, CoordinatorConfig config) {
    this.committed = committed;
    this.health = health;
    this.config = config;
  }

  public @Nullable NodeIdentity ofCell(int cell) {
    return cell < seats.size() ? seats.get(cell).holder : null;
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

  /** Has another node take over from a deputy that did not do its job in time. */
  public void passOver(String deputy) {
    passedOverAt.put(deputy, health.now);
    for (int cell = 0; cell < seats.size(); cell++) {
      NodeIdentity holder = ofCell(cell);
      if (holder != null && holder.name().equals(deputy)) {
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

  /** Replaces the deputies that are late, impaired or leaving. */
  void review() {
    int cells = countCells();
    while (seats.size() > cells) {
      seats.removeLast();
    }
    while (seats.size() < cells) {
      seats.add(new Seat());
    }
    passedOverAt.values().removeIf(time -> health.now - time > TENURE);
    for (int cell = 0; cell < cells; cell++) {
      Seat seat = seats.get(cell);
      long age = health.now - seat.chosenAt;
      if (seat.holder == null ? age > Health.SECOND : age > TENURE || !stays(seat.holder, cell)) {
        choose(cell);
      }
    }
  }

  private boolean stays(NodeIdentity holder, int cell) {
    Node node = committed.findNode(holder.name());
    return node != null && node.identity().equals(holder) && node.cell() == cell && isFit(node);
  }

  private boolean isFit(Node disk) {
    NodeWatch watch = health.find(disk.name());
    return watch != null
        && !disk.draining()
        && disk.identity().address().port() != 0
        && (health.isUp(watch) || (health.seemsLinkFull() && !watch.gone))
        && !watch.finding.verdict().isWorseThan(HealthState.SUSPECT);
  }

  /** A voter's host goes late: its link carries Raft, and its loss is work enough. */
  private void choose(int cell) {
    Set<String> votersHosts =
        committed.nodes(Role.COORDINATOR).stream()
            .map(node -> node.identity().host())
            .collect(Collectors.toSet());
    Comparator<NodeIdentity> rank =
        Comparator.<NodeIdentity>comparingLong(
                disk -> passedOverAt.getOrDefault(disk.name(), Health.NEVER))
            .thenComparing(this::isInDoubt)
            .thenComparing(disk -> votersHosts.contains(disk.host()))
            .thenComparingInt(Deputies::lot);
    Seat seat = seats.get(cell);
    seat.chosenAt = health.now;
    seat.holder =
        committed.sites().inCell(cell, Role.DISK).stream()
            .filter(this::isFit)
            .map(Node::identity)
            .min(rank)
            .orElse(null);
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
