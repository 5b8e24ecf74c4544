package io.tallow.coordinator.balance;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.balance.MovePlanner.Carrier;
import io.tallow.coordinator.balance.MovePlanner.Item;
import io.tallow.coordinator.balance.MovePlanner.Move;
import io.tallow.coordinator.state.Region;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BalancingTest {
  private static Item item(long id, long group, double weight) {
    return new Item(id, new Region.Group(1, group), weight, true);
  }

  private static Carrier carrier(String node, boolean mayReceive, List<Item> items) {
    return new Carrier(
        node, mayReceive, items.stream().mapToDouble(Item::weight).sum(), () -> items);
  }

  @Test
  void movesAWholeGroupToANodeThatMayReceive() {
    List<Item> items = List.of(item(1, 1, 1), item(2, 2, 1), item(3, 1, 1), item(4, 2, 1));

    List<Move> moves =
        MovePlanner.plan(
            List.of(
                carrier("full", true, items),
                carrier("flapping", false, List.of()),
                carrier("new", true, List.of())),
            16,
            (_, _) -> true);

    assertThat(moves).containsExactly(new Move(1, "new"), new Move(3, "new"));
  }

  @Test
  void spreadsATenantFurtherOnlyWhenNothingElseCanMove() {
    List<Carrier> carriers =
        List.of(
            carrier("full", true, List.of(item(1, 1, 1), item(2, 2, 1))),
            carrier("new", true, List.of()));

    assertThat(MovePlanner.plan(carriers, 16, (item, _) -> item.regionId() == 2))
        .containsExactly(new Move(2, "new"));
    assertThat(MovePlanner.plan(carriers, 16, (_, _) -> false)).containsExactly(new Move(1, "new"));
  }

  @Test
  void unevenClustersComeToRestNearTheAverage() {
    for (int seed = 0; seed < 100; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      Map<String, List<Item>> nodes = new TreeMap<>();
      IntStream.range(0, 10).forEach(n -> nodes.put("node " + n, new ArrayList<>()));
      Map<Long, Item> items = new HashMap<>();
      for (long id = 0; id < 400; id++) {
        int group = random.nextInt(60);
        items.put(id, item(id, group, 0.5 + 0.5 * random.nextExponential()));
        nodes.get("node " + random.nextInt(1 + random.nextInt(8))).add(items.get(id));
      }
      List<Carrier> carriers;
      List<Move> moves;
      int rounds = 0;
      do {
        carriers =
            nodes.entrySet().stream().map(e -> carrier(e.getKey(), true, e.getValue())).toList();
        moves = MovePlanner.plan(carriers, 16, (_, _) -> true);
        for (Move move : moves) {
          nodes.values().forEach(held -> held.remove(items.get(move.regionId())));
          nodes.get(move.target()).add(items.get(move.regionId()));
        }
        assertThat(++rounds).as("seed %d comes to rest", seed).isLessThan(50);
      } while (!moves.isEmpty());

      double average = carriers.stream().mapToDouble(Carrier::weight).average().orElseThrow();
      assertThat(carriers)
          .allSatisfy(node -> assertThat(node.weight() / average).isBetween(0.75, 1.25));
    }
  }
}
