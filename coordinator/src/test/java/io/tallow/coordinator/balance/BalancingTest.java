package io.tallow.coordinator.balance;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallow.coordinator.balance.MovePlanner.Carrier;
import io.tallow.coordinator.balance.MovePlanner.Item;
import io.tallow.coordinator.balance.MovePlanner.Move;
import io.tallow.coordinator.placement.TenantSpread;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Region;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BalancingTest {
  private static Item item(long id, long group, double weight) {
    return new Item(id, new Region.Group(1, group), weight, true);
  }

  private static final long FULL = 1;
  private static final long NEW = 2;

  private final TenantSpread spread =
      new TenantSpread(new ClusterState(ClusterState.Image.EMPTY).regions());

  private static Carrier carrier(long lease, boolean mayReceive, List<Item> items) {
    return carrier(lease, 0, mayReceive, items);
  }

  private static Carrier carrier(long lease, int cell, boolean mayReceive, List<Item> items) {
    return new Carrier(
        lease, cell, true, mayReceive, items.stream().mapToDouble(Item::weight).sum(), () -> items);
  }

  private static Item ofOtherTenant(long id, double weight) {
    return new Item(id, new Region.Group(2, id), weight, true);
  }

  private List<Move> plan(List<Carrier> carriers) {
    return MovePlanner.plan(carriers, 0, 16, spread, List.of(1L));
  }

  private void putTenantOn(int nodes) {
    spread.add(1, FULL);
    LongStream.range(101, 100 + nodes).forEach(lease -> spread.add(1, lease));
  }

  @Test
  void movesAWholeGroupToANodeThatMayReceive() {
    List<Item> items = List.of(item(1, 1, 1), item(2, 2, 1), item(3, 1, 1), item(4, 2, 1));

    List<Move> moves =
        plan(
            List.of(
                carrier(FULL, true, items),
                carrier(3, false, List.of()),
                carrier(NEW, true, List.of())));

    assertThat(moves).containsExactly(new Move(1, NEW), new Move(3, NEW));
  }

  @Test
  void aNodeWithinTheSlackGivesOnlyToOneThatIsNearlyEmpty() {
    List<Carrier> carriers = new ArrayList<>(List.of(withRegions(FULL, 50)));
    LongStream.range(10, 30).forEach(lease -> carriers.add(withRegions(lease, 36)));

    assertThat(MovePlanner.plan(carriers, 0, 16, spread, List.of())).isNotEmpty();
    assertThat(MovePlanner.plan(carriers, 9, 16, spread, List.of())).isEmpty();
    carriers.add(withRegions(NEW, 5));
    assertThat(MovePlanner.plan(carriers, 9, 16, spread, List.of()))
        .isNotEmpty()
        .allMatch(move -> move.target() == NEW);
  }

  private static Carrier withRegions(long lease, int count) {
    return carrier(
        lease,
        true,
        LongStream.range(0, count).mapToObj(i -> item(100 * lease + i, i, 1)).toList());
  }

  @Test
  void aTenantAtItsLimitTakesAnotherNodeOnlyIfItFillsOne() {
    putTenantOn(TenantSpread.USUAL_MOST_NODES);
    Carrier empty = carrier(NEW, true, List.of());
    Item resting = new Item(2, new Region.Group(2, 2), 1, false);

    assertThat(
            plan(List.of(carrier(FULL, true, List.of(item(1, 1, 1), ofOtherTenant(2, 1))), empty)))
        .containsExactly(new Move(2, NEW));
    assertThat(plan(List.of(carrier(FULL, true, List.of(item(1, 1, 1), resting)), empty)))
        .isEmpty();
    assertThat(plan(List.of(carrier(FULL, true, List.of(item(1, 1, 1), item(2, 2, 1))), empty)))
        .containsExactly(new Move(1, NEW));
  }

  @Test
  void aTenantOnTooManyNodesLeavesItsSmallestShare() {
    putTenantOn(TenantSpread.USUAL_MOST_NODES + 1);

    assertThat(
            plan(
                List.of(
                    carrier(FULL, true, List.of(item(1, 1, 1), ofOtherTenant(2, 3))),
                    carrier(101, 1, true, List.of(item(3, 2, 2), ofOtherTenant(4, 2))),
                    carrier(102, true, List.of(item(5, 3, 2), ofOtherTenant(6, 2))))))
        .containsExactly(new Move(1, 102));
  }

  @Test
  void aTenantLeavesANodeThatNeedsNoRefillIfItCan() {
    putTenantOn(TenantSpread.USUAL_MOST_NODES + 1);

    assertThat(
            plan(
                List.of(
                    carrier(101, true, List.of(item(1, 1, 1), ofOtherTenant(2, 15))),
                    carrier(102, true, List.of(item(3, 2, 1), ofOtherTenant(4, 19))),
                    carrier(FULL, true, List.of(item(5, 3, 1), ofOtherTenant(6, 23))))))
        .containsExactly(new Move(5, 101));
  }

  @Test
  void aRegionLeavesItsCellOnlyIfThatIsHeavyThroughout() {
    Carrier full = carrier(FULL, true, List.of(item(1, 1, 2), item(2, 2, 2), item(3, 3, 2)));
    Carrier elsewhere = carrier(NEW, 1, true, List.of());

    assertThat(plan(List.of(full, elsewhere, carrier(3, true, List.of(item(4, 4, 1))))))
        .containsExactly(new Move(1, 3));
    assertThat(plan(List.of(full, elsewhere, carrier(3, true, List.of(item(4, 4, 6))))))
        .containsExactly(new Move(1, NEW));
  }

  @Test
  void unevenClustersComeToRestNearTheAverage() {
    for (int seed = 0; seed < 100; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      Map<Long, List<Item>> nodes = new TreeMap<>();
      LongStream.range(0, 10).forEach(n -> nodes.put(n, new ArrayList<>()));
      Map<Long, Item> items = new HashMap<>();
      for (long id = 0; id < 400; id++) {
        int group = random.nextInt(60);
        items.put(id, item(id, group, 0.5 + 0.5 * random.nextExponential()));
        nodes.get((long) random.nextInt(1 + random.nextInt(8))).add(items.get(id));
      }
      List<Carrier> carriers;
      List<Move> moves;
      int rounds = 0;
      do {
        carriers =
            nodes.entrySet().stream().map(e -> carrier(e.getKey(), true, e.getValue())).toList();
        moves = plan(carriers);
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
