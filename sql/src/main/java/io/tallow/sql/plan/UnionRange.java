package io.tallow.sql.plan;

import io.tallow.model.TallowException;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.sql.plan.Node.Edge;
import io.tallow.sql.plan.WeighedRange.Bound;
import io.tallow.sql.syntax.Errors;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The range of a union, from those of its branches. It has the bounds that they share, but none at
 * a seam, where a branch goes on with the series of another, as live rows do after an archive.
 */
final class UnionRange {
  /** Branches with an equal {@code choice} pick their series in the same way. */
  record Branch(List<Bound> bounds, Set<Object> choice) {
    Set<Edge> edges(boolean ofEnd) {
      return bounds.stream()
          .map(Bound::edge)
          .filter(edge -> edge.isEnd() == ofEnd)
          .collect(Collectors.toSet());
    }
  }

  private final List<Branch> branches;
  private final List<Bound> bounds = new ArrayList<>();
  private final boolean startsUnevenly;
  private final boolean endsUnevenly;

  UnionRange(List<Branch> branches) {
    this.branches = branches;
    startsUnevenly = addCommonBounds(false);
    endsUnevenly = addCommonBounds(true);
  }

  List<Bound> bounds() {
    return bounds;
  }

  boolean startsUnevenly() {
    return startsUnevenly;
  }

  boolean endsUnevenly() {
    return endsUnevenly;
  }

  /** Whether a branch covers only a part of the range. */
  boolean hasParts() {
    return branches.stream().anyMatch(each -> !bounds.containsAll(each.bounds));
  }

  /** What the union as a whole picks its series by. */
  Set<Object> choice() {
    Set<Set<Object>> all = branches.stream().map(Branch::choice).collect(Collectors.toSet());
    return all.size() == 1 ? all.iterator().next() : Set.of(all);
  }

  /** Returns whether some branch has a bound on this side that another lacks. */
  private boolean addCommonBounds(boolean ofEnd) {
    Map<Set<Object>, Set<Set<Edge>>> outerByChoice = new HashMap<>();
    Set<Edge> beforeSeams = new HashSet<>();
    for (Branch branch : branches) {
      Set<Edge> edges = branch.edges(ofEnd);
      Edge seam =
          edges.stream()
              .filter(edge -> isSeam(branch, edge))
              .reduce((one, other) -> implies(one, other) ? one : other)
              .orElse(null);
      if (seam == null) {
        outerByChoice.computeIfAbsent(branch.choice, _ -> new HashSet<>()).add(edges);
      } else {
        edges.stream().filter(edge -> !implies(seam, edge)).forEach(beforeSeams::add);
      }
    }
    List<Set<Edge>> outer =
        outerByChoice.values().stream().flatMap(Set::stream).distinct().toList();
    Predicate<Edge> isCommon =
        edge -> !outer.isEmpty() && outer.stream().allMatch(edges -> edges.contains(edge));
    if (Set.copyOf(outerByChoice.values()).size() > 1
        || (outer.size() > 1 && outer.stream().noneMatch(Set::isEmpty))
        || !beforeSeams.stream().allMatch(isCommon)) {
      throw unevenBranches();
    }
    branches.forEach(branch ->
        branch.bounds.stream().filter(each -> isCommon.test(each.edge())).forEach(bounds::add));
    return outer.size() > 1;
  }

  private boolean isSeam(Branch branch, Edge edge) {
    return branches.stream()
        .filter(other -> other.choice.equals(branch.choice))
        .flatMap(other -> other.edges(!edge.isEnd()).stream())
        .anyMatch(other -> other.value().equals(edge.value()));
  }

  /** Takes two starts or two ends. */
  private static boolean implies(Edge one, Edge other) {
    return one.value().equals(other.value())
        || (one.value() instanceof Constant near
            && other.value() instanceof Constant far
            && near.hasValue()
            && far.hasValue()
            && one.isEnd() == (near.asLong() < far.asLong()));
  }

  /** Describes conditions and joined rows by names, so that those of two branches can be equal. */
  static Set<Object> choiceBy(Node rows, List<Expression> conditions, List<Node> partners) {
    Set<Column> read = Expressions.columns(conditions);
    partners.forEach(each -> read.addAll(Nodes.referenced(each)));
    Map<Column, String> names = new HashMap<>();
    addNames(rows, read, names);
    Set<Object> choice = new HashSet<>();
    conditions.forEach(each -> choice.add(named(each, names)));
    partners.forEach(each -> choice.add(described(each, names)));
    return choice;
  }

  private static void addNames(Node node, Set<Column> wanted, Map<Column, String> names) {
    if (node instanceof Node.Table table) {
      table.schema().columns().stream()
          .filter(each -> wanted.contains(table.column(each)))
          .forEach(each -> names.put(table.column(each), each.name()));
    }
    Nodes.inputs(node).forEach(input -> addNames(input, wanted, names));
  }

  private static Expression named(Expression value, Map<Column, String> names) {
    return value instanceof Column column
        ? Constant.of("column " + names.getOrDefault(column, ""))
        : value.mapChildren(child -> named(child, names));
  }

  private static List<Object> described(Node node, Map<Column, String> names) {
    List<Object> parts = new ArrayList<>(List.of(node.getClass()));
    if (node instanceof Node.Table table) {
      parts.add(table.schema().id());
    } else if (node instanceof Node.Values values) {
      IntStream.range(0, values.rows().size())
          .forEach(row -> parts.addAll(values.row(row).values()));
    } else if (node instanceof Node.Top top) {
      parts.addAll(List.of(top.offset(), top.count()));
      top.order().forEach(each -> parts.add(each.descending()));
    }
    Nodes.expressions(node).forEach(each -> parts.add(named(each, names)));
    Nodes.inputs(node).forEach(each -> parts.add(described(each, names)));
    return parts;
  }

  static TallowException unevenBranches() {
    return Errors.unsupported(
        "a time-weighted aggregate over a UNION whose branches have different ranges (compute it in each branch, or let one start where another ends, with the same series)");
  }
}
