package io.tallow.coordinator.balance;

import io.tallow.coordinator.placement.TenantSpread;
import io.tallow.coordinator.state.Region;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Works out one round of moves, with each node in one pair at most. A move makes two nodes more
 * alike, or takes a tenant off a node that it has too many of. Neither kind undoes the other.
 */
final class MovePlanner {
  /** Nodes within this share of the average are left alone. */
  private static final double TOLERANCE = 0.25;

  private static final double OVERSHOOT = 0.8;
  private static final int MOVES_PER_NODE = 16;
  private static final int RECEIVERS_TRIED = 8;

  /** A region, and what it adds to the weight of its node. */
  record Item(long regionId, Region.Group group, double weight, boolean movable) {
    long tenant() {
      return group.databaseId();
    }
  }

  /**
   * A storage node. Its regions are listed only if some may have to leave it.
   *
   * @param mayGive whether it may be relieved in this round
   */
  record Carrier(
      long lease,
      int cell,
      boolean mayGive,
      boolean mayReceive,
      double weight,
      Supplier<List<Item>> items) {}

  record Move(long regionId, long target) {}

  /** One tenant's regions on one node. */
  private record Share(Carrier carrier, List<Item> items, double weight) {}

  private final List<Carrier> lightestFirst;
  private final TenantSpread spread;
  private final int mostMoves;
  private final double average;
  private final double slack;
  private final Set<Long> paired = new HashSet<>();
  private final List<Move> moves = new ArrayList<>();

  private MovePlanner(List<Carrier> carriers, double slack, int mostMoves, TenantSpread spread) {
    lightestFirst = carriers.stream().sorted(Comparator.comparingDouble(Carrier::weight)).toList();
    this.slack = slack;
    this.spread = spread;
    this.mostMoves = mostMoves;
    average = carriers.stream().mapToDouble(Carrier::weight).average().orElse(0);
  }

  /** A node counts as heavy only if it exceeds the tolerance by {@code slack}. */
  static List<Move> plan(
      List<Carrier> carriers,
      double slack,
      int mostMoves,
      TenantSpread spread,
      List<Long> tenants) {
    MovePlanner planner = new MovePlanner(carriers, slack, mostMoves, spread);
    planner.levelCells();
    tenants.stream().filter(tenant -> spread.excess(tenant) > 0).forEach(planner::gather);
    return planner.moves;
  }

  /** Copies must follow a region into another cell, so that is only for cells that are at rest. */
  private void levelCells() {
    Map<Integer, List<Carrier>> cells =
        lightestFirst.stream()
            .collect(Collectors.groupingBy(Carrier::cell, LinkedHashMap::new, Collectors.toList()));
    cells.values().removeIf(this::level);
    if (cells.size() > 1) {
      level(lightestFirst.stream().filter(each -> cells.containsKey(each.cell())).toList());
    }
  }

  /** Pairs the heaviest nodes with the lightest, and returns whether anything moves. */
  private boolean level(List<Carrier> carriers) {
    int before = moves.size();
    for (Carrier heavy : carriers.reversed()) {
      if (!heavy.mayGive()) {
        continue;
      }
      List<Carrier> receivers =
          carriers.stream()
              .takeWhile(light -> isWorthMoving(heavy, light))
              .filter(light -> light.mayReceive() && !paired.contains(light.lease()))
              .limit(RECEIVERS_TRIED)
              .toList();
      if (receivers.isEmpty() || moves.size() >= mostMoves) {
        break;
      }
      if (!paired.contains(heavy.lease())) {
        relieve(heavy, receivers);
      }
    }
    return moves.size() > before;
  }

  private boolean isWorthMoving(Carrier heavy, Carrier light) {
    double margin = TOLERANCE * average;
    return heavy.weight() - light.weight() > margin
        && (heavy.weight() >= average + margin + slack || isLight(light.weight()));
  }

  private boolean isLight(double weight) {
    return weight <= average - TOLERANCE * average;
  }

  /** A tenant at its limit takes another node only if it alone makes this one heavy. */
  private void relieve(Carrier heavy, List<Carrier> receivers) {
    List<Item> items = heavy.items().get();
    Map<Long, Double> shares =
        items.stream()
            .collect(Collectors.groupingBy(Item::tenant, Collectors.summingDouble(Item::weight)));
    for (Carrier light : receivers) {
      List<Item> suitable =
          items.stream()
              .filter(Item::movable)
              .filter(item ->
                  !spread.wouldCrowd(item.tenant(), light.lease(), 1)
                      || shares.getOrDefault(item.tenant(), 0.0) >= (1 + TOLERANCE) * average)
              .toList();
      List<Item> chosen = choose(suitable, heavy.weight() - light.weight());
      if (!chosen.isEmpty()) {
        move(chosen, heavy, light);
        return;
      }
    }
  }

  /** Adds a tenant's smallest shares to others in their cells, unless they would fill a node. */
  private void gather(long tenant) {
    List<Share> shares =
        lightestFirst.stream()
            .filter(carrier -> spread.leases(tenant).contains(carrier.lease()))
            .map(carrier -> shareOf(tenant, carrier))
            .toList();
    int excess = spread.excess(tenant);
    // A node that this leaves light would be refilled by further moves.
    Comparator<Share> leavingFirst =
        Comparator.comparing((Share share) -> isLight(share.carrier().weight() - share.weight()))
            .thenComparingDouble(Share::weight)
            .thenComparingDouble(share -> -share.carrier().weight());
    for (Share small : shares.stream().sorted(leavingFirst).toList()) {
      if (excess == 0 || moves.size() >= mostMoves) {
        return;
      }
      Optional<Share> other = shares.stream().filter(each -> canJoin(small, each)).findFirst();
      if (other.isPresent()) {
        move(small.items(), small.carrier(), other.get().carrier());
        excess--;
      }
    }
  }

  private boolean canJoin(Share small, Share other) {
    Carrier from = small.carrier();
    Carrier to = other.carrier();
    return from.cell() == to.cell()
        && from.lease() != to.lease()
        && to.mayReceive()
        && !paired.contains(from.lease())
        && !paired.contains(to.lease())
        && small.weight() + other.weight() <= average
        && small.items().stream().allMatch(Item::movable);
  }

  private static Share shareOf(long tenant, Carrier carrier) {
    List<Item> items =
        carrier.items().get().stream().filter(item -> item.tenant() == tenant).toList();
    return new Share(carrier, items, weigh(items));
  }

  private void move(List<Item> items, Carrier from, Carrier to) {
    paired.add(from.lease());
    paired.add(to.lease());
    for (Item item : items) {
      moves.add(new Move(item.regionId(), to.lease()));
      spread.add(item.tenant(), to.lease());
    }
  }

  /**
   * Takes up to half of the gap, in whole groups if any fits and else in regions. Failing that, one
   * region that overshoots still narrows the gap, and lighter ones can then come the other way.
   */
  private static List<Item> choose(List<Item> movable, double gap) {
    Collection<List<Item>> groups =
        movable.stream()
            .collect(Collectors.groupingBy(Item::group, LinkedHashMap::new, Collectors.toList()))
            .values();
    List<Item> chosen = fill(groups, gap / 2);
    if (chosen.isEmpty()) {
      chosen = fill(movable.stream().map(List::of).toList(), gap / 2);
    }
    return chosen.isEmpty()
        ? movable.stream().filter(item -> item.weight() < OVERSHOOT * gap).limit(1).toList()
        : chosen;
  }

  private static List<Item> fill(Collection<List<Item>> lots, double budget) {
    List<Item> chosen = new ArrayList<>();
    double left = budget;
    for (List<Item> lot :
        lots.stream().sorted(Comparator.comparingDouble(lot -> -weigh(lot))).toList()) {
      boolean fewEnough = chosen.size() + lot.size() <= MOVES_PER_NODE;
      if (weigh(lot) <= left
          && (fewEnough || (chosen.isEmpty() && lot.size() <= 4 * MOVES_PER_NODE))) {
        chosen.addAll(lot);
        left -= weigh(lot);
      }
    }
    return chosen;
  }

  private static double weigh(List<Item> items) {
    return items.stream().mapToDouble(Item::weight).sum();
  }
}
