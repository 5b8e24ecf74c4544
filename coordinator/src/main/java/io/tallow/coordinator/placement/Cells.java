package io.tallow.coordinator.placement;

import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Node;
import io.tallow.coordinator.state.Regions;
import io.tallow.wire.Role;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Divides a large cluster into cells of a few disk nodes, each with its share of the storage nodes
 * and of every rack. A region's owner, heir, log and copies are kept in one cell, so a node's peers
 * do not grow with the cluster or its age, and a failover leaves nothing to copy.
 *
 * <p>A node joins the first cell. Data follows a node that changes cell, so the emptiest go.
 */
public final class Cells {
  public static final int MOST_DISKS = 24;

  /** Far enough below half of the most that a split cell is not soon merged again. */
  private static final int FEWEST_DISKS = 8;

  /** An owner needs heirs. */
  private static final int FEWEST_STORAGE_NODES = 4;

  /** Where there are many domains, so few nodes of one in a cell are not worth a move. */
  private static final int HARMLESS_SHARE = 3;

  private record Member(Node node, String domain, int regions) {}

  private static final class Cell {
    final NavigableSet<Member> emptiestFirst =
        new TreeSet<>(
            Comparator.comparingInt(Member::regions).thenComparing(each -> each.node().name()));
    final Map<String, Integer> shares = new TreeMap<>();

    int size() {
      return emptiestFirst.size();
    }

    int share(String domain) {
      return shares.getOrDefault(domain, 0);
    }

    void add(Member member) {
      emptiestFirst.add(member);
      shares.merge(member.domain(), 1, Integer::sum);
    }

    void give(Member member, Cell to) {
      emptiestFirst.remove(member);
      shares.merge(member.domain(), -1, Integer::sum);
      to.add(member);
    }

    Optional<Member> emptiest(Predicate<String> ofDomain) {
      return emptiestFirst.stream().filter(each -> ofDomain.test(each.domain())).findFirst();
    }
  }

  private final List<Cell> cells;

  private Cells(int count) {
    cells = Stream.generate(Cell::new).limit(count).toList();
  }

  /** The changes that even the cells out. Once they are even, there are none. */
  public static List<Change> changes(FailureDomains domains) {
    ClusterState state = domains.state();
    int count = count(state);
    if (state.version() < Node.CELLS_SINCE || (count == 1 && state.sites().countCells() == 1)) {
      return List.of();
    }
    return Stream.of(Role.DISK, Role.STORAGE)
        .flatMap(role ->
            new Cells(count).deal(state.nodes(role).stream().map(n -> member(domains, n)).toList()))
        .toList();
  }

  private static int count(ClusterState state) {
    int disks = state.nodes(Role.DISK).size();
    int wanted =
        Math.max(
            Math.ceilDiv(disks, MOST_DISKS),
            Math.min(state.sites().countCells(), disks / FEWEST_DISKS));
    return Math.max(1, Math.min(wanted, state.nodes(Role.STORAGE).size() / FEWEST_STORAGE_NODES));
  }

  private static Member member(FailureDomains domains, Node node) {
    Regions regions = domains.state().regions();
    String rack = domains.areRacks() ? node.identity().rack() : null;
    return new Member(
        node,
        rack == null ? "host " + node.identity().host() : "rack " + rack,
        node.role() == Role.DISK
            ? regions.countPlacedOn(node.name())
            : regions.countOwnedBy(node.lease()));
  }

  private Stream<Change> deal(List<Member> members) {
    for (Member member : members) {
      (member.node().cell() < cells.size() ? cells.get(member.node().cell()) : least(Cell::size))
          .add(member);
    }
    while (most(Cell::size).size() > least(Cell::size).size() + 1) {
      Cell largest = most(Cell::size);
      largest.give(largest.emptiestFirst.first(), least(Cell::size));
    }
    long domains = members.stream().map(Member::domain).distinct().count();
    int harmless = domains > MOST_DISKS / HARMLESS_SHARE ? HARMLESS_SHARE : 1;
    // Each exchange lowers the sum of the squares of all shares, so this ends.
    boolean changed = true;
    while (changed) {
      changed = false;
      for (Cell cell : cells) {
        for (String domain : List.copyOf(cell.shares.keySet())) {
          changed |= cell.share(domain) > harmless && thinOut(cell, domain);
        }
      }
    }
    return IntStream.range(0, cells.size())
        .boxed()
        .flatMap(number ->
            cells.get(number).emptiestFirst.stream()
                .filter(member -> member.node().cell() != number)
                .map(member -> new Change.CellAssigned(member.node().name(), number)));
  }

  /** Gives a node to the cell with the fewest of its domain, and takes one of another back. */
  private boolean thinOut(Cell rich, String domain) {
    Cell poor = least(cell -> cell.share(domain));
    if (rich.share(domain) < poor.share(domain) + 2) {
      return false;
    }
    // Sizes differ by one at most, so the poor cell has more of some other domain.
    Member back = poor.emptiest(other -> poor.share(other) > rich.share(other)).orElseThrow();
    rich.give(rich.emptiest(domain::equals).orElseThrow(), poor);
    poor.give(back, rich);
    return true;
  }

  private Cell least(ToIntFunction<Cell> measure) {
    return Collections.min(cells, Comparator.comparingInt(measure));
  }

  private Cell most(ToIntFunction<Cell> measure) {
    return Collections.max(cells, Comparator.comparingInt(measure));
  }
}
