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
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Divides a large cluster into cells of a few disk nodes, each with its share of the storage nodes
 * and of every rack. A region's owner, heir, log and copies are kept in one cell, so a node's peers
 * do not grow with the cluster or its age, and a failover leaves nothing to copy.
 *
 * <p>A node joins the first cell, and is sent to the smallest while it is still empty. A node that
 * holds regions seldom changes cell, since copies would have to follow. When all cells are full,
 * one is divided in two, whose halves go on using each other's disk nodes ({@link Strays}).
 */
public final class Cells {
  public static final int MOST_DISKS = 24;

  /** Far enough below half of the most that a split cell is not soon merged again. */
  private static final int FEWEST_DISKS = 8;

  /** An owner needs heirs. */
  private static final int FEWEST_STORAGE_NODES = 4;

  /** How many times as many storage nodes for each disk node one cell may have as another. */
  private static final double MOST_UNEVEN_STORAGE = 1.25;

  /** Where there are many domains, so few nodes of one in a cell are not worth a move. */
  private static final int HARMLESS_SHARE = 3;

  private record Member(Node node, String domain, int regions) {}

  private static final class Cell {
    final NavigableSet<Member> emptiestFirst =
        new TreeSet<>(
            Comparator.comparingInt(Member::regions).thenComparing(each -> each.node().name()));
    final Map<String, Integer> shares = new TreeMap<>();

    /**
     * Cells get nodes in proportion to this: disk nodes evenly, and storage nodes by disk nodes.
     */
    final int weight;

    Cell(int weight) {
      this.weight = weight;
    }

    double fullnessWith(int more) {
      return (double) (size() + more) / weight;
    }

    /** How many more nodes of a domain it has than a cell of its size should. */
    double surplus(String domain, Map<String, Double> fractions) {
      return share(domain) - size() * fractions.getOrDefault(domain, 0.0);
    }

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
  private final Role role;

  private Cells(FailureDomains domains, Role role, IntStream weights) {
    this.role = role;
    cells = weights.mapToObj(Cell::new).toList();
    for (Node node : domains.state().nodes(role)) {
      (node.cell() < cells.size() ? cells.get(node.cell()) : neediest()).add(member(domains, node));
    }
  }

  /** The changes that even the cells out. Once they are even enough, there are none. */
  public static List<Change> changes(FailureDomains domains) {
    ClusterState state = domains.state();
    int count = count(state);
    if (count == 1 && state.sites().countCells() == 1) {
      return List.of();
    }
    var disks = new Cells(domains, Role.DISK, IntStream.generate(() -> 1).limit(count));
    disks.even(false);
    Map<Integer, Integer> halvedFor = new TreeMap<>();
    for (int added = state.sites().countCells(); added < count; added++) {
      if (disks.cells.get(added).size() < MOST_DISKS / 2) {
        int largest = disks.cells.indexOf(disks.most(Cell::size));
        disks.divide(largest, added);
        halvedFor.put(added, largest);
      }
    }
    disks.even(true);

    var storage = new Cells(domains, Role.STORAGE, disks.cells.stream().mapToInt(Cell::size));
    storage.even(false);
    halvedFor.forEach((added, largest) -> storage.divide(largest, added));
    storage.even(true);
    return Stream.of(disks, storage).flatMap(Cells::spreadDomains).toList();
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

  private void divide(int from, int to) {
    while (canSpare(cells.get(from), cells.get(to))) {
      cells.get(from).give(cells.get(from).emptiestFirst.first(), cells.get(to));
    }
  }

  /** Moves empty nodes to the cells that need them most, and others too if asked and if it must. */
  private void even(boolean withData) {
    while (true) {
      Cell poor = neediest();
      Optional<Cell> rich =
          cells.stream()
              .filter(cell -> canSpare(cell, poor))
              .filter(cell ->
                  cell.emptiestFirst.first().regions() == 0 || (withData && isFarAhead(cell, poor)))
              .max(Comparator.comparingDouble(cell -> cell.fullnessWith(0)));
      if (rich.isEmpty()) {
        return;
      }
      rich.get().give(rich.get().emptiestFirst.first(), poor);
    }
  }

  private Cell neediest() {
    return least(cell ->
        cell.size() < FEWEST_STORAGE_NODES
            ? cell.size() - FEWEST_STORAGE_NODES
            : cell.fullnessWith(1));
  }

  private static boolean canSpare(Cell rich, Cell poor) {
    return rich.size() > FEWEST_STORAGE_NODES
        && (poor.size() < FEWEST_STORAGE_NODES || rich.fullnessWith(-1) >= poor.fullnessWith(1));
  }

  private boolean isFarAhead(Cell rich, Cell poor) {
    return role == Role.DISK
        ? rich.size() > MOST_DISKS || poor.size() < FEWEST_DISKS
        : rich.fullnessWith(0) > MOST_UNEVEN_STORAGE * poor.fullnessWith(0)
            || poor.size() < FEWEST_STORAGE_NODES;
  }

  /** Exchanges nodes until no cell has too much of a domain, and gives all changes of cell. */
  private Stream<Change> spreadDomains() {
    Map<String, Double> fractions = new TreeMap<>();
    int nodes = cells.stream().mapToInt(Cell::size).sum();
    cells.forEach(cell ->
        cell.shares.forEach(
            (domain, share) -> fractions.merge(domain, (double) share / nodes, Double::sum)));
    int harmless = fractions.size() > MOST_DISKS / HARMLESS_SHARE ? HARMLESS_SHARE : 1;
    // Each exchange lowers the sum of the squares of all surpluses, so this ends.
    boolean changed = true;
    while (changed) {
      changed = false;
      for (Cell cell : cells) {
        for (String domain : List.copyOf(cell.shares.keySet())) {
          changed |= cell.share(domain) > harmless && thinOut(cell, domain, fractions);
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

  /** Gives a node to the cell that most lacks its domain, and takes one of another back. */
  private boolean thinOut(Cell rich, String domain, Map<String, Double> fractions) {
    Cell poor = least(cell -> cell.surplus(domain, fractions));
    ToDoubleFunction<String> lead =
        each -> rich.surplus(each, fractions) - poor.surplus(each, fractions);
    double gap = lead.applyAsDouble(domain);
    if (gap < 1.5) {
      return false;
    }
    // The margin keeps rounding from undoing an exchange.
    Optional<Member> back = poor.emptiest(other -> gap - lead.applyAsDouble(other) > 2.01);
    back.ifPresent(member -> {
      rich.give(rich.emptiest(domain::equals).orElseThrow(), poor);
      poor.give(member, rich);
    });
    return back.isPresent();
  }

  private Cell least(ToDoubleFunction<Cell> measure) {
    return Collections.min(cells, Comparator.comparingDouble(measure));
  }

  private Cell most(ToDoubleFunction<Cell> measure) {
    return Collections.max(cells, Comparator.comparingDouble(measure));
  }
}
