package io.tallow.coordinator.disks;

import io.tallow.coordinator.placement.CopySets;
import io.tallow.coordinator.placement.FailureDomains;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Node;
import io.tallow.coordinator.state.Region;
import io.tallow.disk.client.Replicas;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Placement;
import io.tallow.wire.RegionSpec;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Picks a few of a cell's regions to move from the disk nodes with the most to those with the
 * fewest. A disk node that the cell has only borrowed gives regions, and gets none.
 */
final class DiskBalance {
  private static final int MOST_SOURCES = 8;
  private static final int MOST_MOVES_FROM_A_DISK = 8;
  private static final int REGIONS_TRIED = 32;
  private static final int REGIONS_RANKED = 128;

  /** A gap within this many regions, or within a tenth, is left alone, so that nothing bounces. */
  private static final int TOLERATED_GAP = 3;

  record Move(Region region, String from, String to) {}

  private final FailureDomains domains;
  private final ClusterState state;
  private final List<Node> disks;
  private final Predicate<Region> isMovable;
  private final BiPredicate<Node, Region> hasRoom;
  private final Map<String, Integer> load = new HashMap<>();
  private final Comparator<Node> byLoad = Comparator.comparingInt(this::load);
  private final Map<Long, Move> moves = new LinkedHashMap<>();

  private DiskBalance(
      FailureDomains domains,
      List<Node> disks,
      Predicate<Region> isMovable,
      BiPredicate<Node, Region> hasRoom) {
    this.hasRoom = hasRoom;
    this.isMovable = isMovable;
    this.domains = domains;
    state = domains.state();
    this.disks = new ArrayList<>(disks);

    this.disks.sort(byLoad);
  }

  static List<Move> moves(
      FailureDomains domains,
      List<Node> own,
      List<Node> borrowed,
      Predicate<Region> isMovable,
      BiPredicate<Node, Region> hasRoom,
      RandomGenerator random) {
    DiskBalance balance = new DiskBalance(domains, own, isMovable, hasRoom);
    for (Node source : Stream.of(borrowed, own).flatMap(balance::fullest).toList()) {
      if (balance.isWorthMoving(source, balance.disks.getFirst())) {
        balance.relieve(source, random);
      }
    }
    return List.copyOf(balance.moves.values());
  }

  /** A split rolls back if the disks of its parent or of a new child change (S14). */
  static boolean mayMove(Region region) {
    boolean isBeingMade = region.hidden() && region.contents().manifest() == null;
    return !isBeingMade
        && (region.hidden() || region.tenure().goal() != RegionSpec.Goal.RELEASE)
        && Placement.standIns(region.contents().disks()).isEmpty();
  }

  private Stream<Node> fullest(List<Node> among) {
    return among.stream().sorted(byLoad).toList().reversed().stream().limit(MOST_SOURCES);
  }

  private void relieve(Node source, RandomGenerator random) {
    List<Region> regions = state.regions().placedOn(source.name());
    if (regions.isEmpty()) {
      return;
    }
    int limit = moves.size() + MOST_MOVES_FROM_A_DISK;
    Stream<Region> tried = Stream.generate(() -> regions.get(random.nextInt(regions.size())));
    if (CopySets.canBeFewAmong(disks.size())) {
      String emptiest = disks.getFirst().name();
      tried =
          tried
              .limit(REGIONS_RANKED)
              .sorted(Comparator.comparingLong(region -> rankAfter(region, source, emptiest)));
    } else {
      tried = tried.limit(REGIONS_TRIED);
    }
    for (Iterator<Region> next = tried.iterator(); moves.size() < limit && next.hasNext(); ) {
      Region region = next.next();
      if (!moves.containsKey(region.id()) && isMovable.test(region)) {
        emptiestFor(region, source)
            .filter(target -> isWorthMoving(source, target))
            .ifPresent(target -> move(region, source, target));
      }
    }
  }

  private static long rankAfter(Region region, Node source, String target) {
    List<String> kept = new ArrayList<>(region.contents().disks());
    kept.remove(source.name());
    return kept.contains(target) ? Long.MAX_VALUE : CopySets.rank(kept, target);
  }

  private Optional<Node> emptiestFor(Region region, Node source) {
    List<NodeIdentity> others = Replicas.without(state.placement(region).disks(), source.name());
    return disks.stream()
        .filter(
            disk -> domains.isApartFromAll(disk.identity(), others) && hasRoom.test(disk, region))
        .findFirst();
  }

  private boolean isWorthMoving(Node source, Node target) {
    return load(source) - load(target) > Math.max(TOLERATED_GAP, load(source) / 10);
  }

  private void move(Region region, Node source, Node target) {
    moves.put(region.id(), new Move(region, source.name(), target.name()));
    load.merge(source.name(), -1, Integer::sum);
    load.merge(target.name(), 1, Integer::sum);
    disks.sort(byLoad);
  }

  private int load(Node disk) {
    return load.computeIfAbsent(disk.name(), state.regions()::countPlacedOn);
  }
}
