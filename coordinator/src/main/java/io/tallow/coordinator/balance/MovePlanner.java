package io.tallow.coordinator.balance;

import io.tallow.coordinator.state.Region;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Works out one round of moves. Each makes two nodes more alike, so none is ever undone. */
final class MovePlanner {
  /** Nodes within these shares of the average are left alone. */
  private static final double HEAVY = 1.25;

  private static final double LIGHT = 0.75;
  private static final double OVERSHOOT = 0.8;
  private static final int MOVES_PER_NODE = 16;

  /** A region, weighed so that the average one weighs 1. */
  record Item(long regionId, Region.Group group, double weight, boolean movable) {}

  /** A storage node. Its regions are listed only if some may have to leave it. */
  record Carrier(String node, boolean mayReceive, double weight, Supplier<List<Item>> items) {}

  record Move(long regionId, String target) {}

  private MovePlanner() {}

  /**
   * Pairs the heaviest nodes with the lightest, each node at most once. Regions that do not suit
   * the lighter node go there only if no others can.
   */
  static List<Move> plan(List<Carrier> carriers, int mostMoves, BiPredicate<Item, String> suits) {
    double average = carriers.stream().mapToDouble(Carrier::weight).average().orElse(0);
    List<Carrier> lightestFirst =
        carriers.stream().sorted(Comparator.comparingDouble(Carrier::weight)).toList();
    Iterator<Carrier> receivers = lightestFirst.stream().filter(Carrier::mayReceive).iterator();
    Carrier light = receivers.hasNext() ? receivers.next() : null;
    List<Move> moves = new ArrayList<>();
    for (Carrier heavy : lightestFirst.reversed()) {
      if (light == null
          || moves.size() >= mostMoves
          || heavy.weight() <= average
          || (heavy.weight() < HEAVY * average && light.weight() > LIGHT * average)) {
        break;
      }
      String target = light.node();
      double gap = heavy.weight() - light.weight();
      List<Item> movable = heavy.items().get().stream().filter(Item::movable).toList();
      List<Item> chosen =
          choose(movable.stream().filter(item -> suits.test(item, target)).toList(), gap);
      if (chosen.isEmpty()) {
        chosen = choose(movable, gap);
      }
      for (Item item : chosen) {
        moves.add(new Move(item.regionId(), target));
      }
      if (!chosen.isEmpty()) {
        light = receivers.hasNext() ? receivers.next() : null;
      }
    }
    return moves;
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
