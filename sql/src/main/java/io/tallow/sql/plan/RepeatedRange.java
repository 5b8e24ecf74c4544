package io.tallow.sql.plan;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.Aggregate;
import io.tallow.model.scan.ScanPlan.RowOrder;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The conditions of joined rows that only repeat the range of a time-weighted aggregate. They would
 * leave the samples next to the range without partners, so they are taken out.
 *
 * <p>That must not change a total. So a condition stays in force below a step that combines the
 * rows of all times, and a group that it cuts is split in two. For example, with {@code time >=
 * '08:30'} below hourly groups, the rows from 8:00 to 8:30 count only if that hour has no others.
 */
final class RepeatedRange {
  /** A step that combines rows, and those of its keys that rise with the time. */
  private record Grouping(Node step, List<Expression> keys) {}

  private final Set<Expression> conditions = new HashSet<>();
  private final IdentityHashMap<Node, Set<Expression>> cuts = new IdentityHashMap<>();

  boolean isEmpty() {
    return conditions.isEmpty();
  }

  boolean contains(Expression condition) {
    return conditions.contains(condition);
  }

  void add(Expression condition) {
    conditions.add(condition);
  }

  /** Finds the repeats among a join's partners. */
  void addFrom(TimeMatch match, Predicate<Expression> isRepeat) {
    new Search(match, isRepeat).visit(match.partners(), List.of());
  }

  Node removeFrom(Node rows, WiderRange widening) {
    return replaced(rows, widening, Map.of());
  }

  private Node replaced(Node rows, WiderRange widening, Map<Expression, Expression> wider) {
    if (rows
        instanceof Node.FillGaps(Node input, var range, _, var bucket, var series, var filled)) {
      return widening.widen(
          range,
          below(rows),
          (bounds, reach) ->
              new Node.FillGaps(
                  replaced(input, widening, bounds), range, reach, bucket, series, filled));
    }
    if (rows instanceof Node.Window window && readsOnlyNeighbours(window) && wider.isEmpty()) {
      return widening.widen(
          below(rows),
          (bounds, _) -> Nodes.mapInputs(rows, input -> replaced(input, widening, bounds)));
    }
    Node step =
        Nodes.replaceConditions(
            Nodes.mapInputs(rows, input -> replaced(input, widening, wider)),
            each -> Stream.ofNullable(contains(each) ? wider.get(each) : each).toList());
    Expression isInside = Expressions.all(List.copyOf(cuts.getOrDefault(rows, Set.of())));
    return isInside == null ? step : split(step, isInside, widening.ids());
  }

  private List<Expression> below(Node rows) {
    return conditions.stream()
        .filter(each -> Nodes.any(rows, step -> Nodes.expressions(step).contains(each)))
        .toList();
  }

  /** The step, giving what it would for only the rows inside, wherever a group has any. */
  private static Node split(Node step, Expression isInside, ColumnIds ids) {
    var insideFirst = new RowOrder(isInside, true, false);
    if (step instanceof Node.Window(Node input, var partition, var order, var calls)) {
      return new Node.Window(input, Expressions.concat(partition, List.of(isInside)), order, calls);
    }
    if (step instanceof Node.Top top) {
      List<RowOrder> order = new ArrayList<>(top.order());
      order.add(top.partitionKeys(), insideFirst);
      return new Node.Top(top.input(), order, top.partitionKeys(), top.offset(), top.count());
    }
    var group = (Node.Group) step;
    if (group.keys().isEmpty()) {
      return withOneRow(group, isInside, ids);
    }
    return firstParts(group, isInside, ids);
  }

  /** Without keys there is a group even over no rows. */
  private static Node withOneRow(Node.Group group, Expression isInside, ColumnIds ids) {
    Copies copies = new Copies(ids, List.of());
    var inner = group.with(group.input(), Map.of(), copies.fresh(group.reductions()));
    Map<Column, Reduction> only = new LinkedHashMap<>();
    Map<Column, Expression> values = new LinkedHashMap<>();
    group
        .reductions()
        .forEach((column, reduction) -> {
          Column found = ids.next(column.type());
          only.put(found, Reductions.of(Aggregate.Function.MAX, copies.of(column)));
          values.put(column, Reductions.orOfNoRows(reduction, found));
        });
    return new Node.Compute(
        new Node.Group(firstParts(inner, isInside, ids), Map.of(), only), values);
  }

  private static Node firstParts(Node.Group group, Expression isInside, ColumnIds ids) {
    Column part = ids.next(ValueType.BOOLEAN);
    Map<Column, Expression> keys = new LinkedHashMap<>(group.keys());
    keys.put(part, isInside);
    Node parts = group.with(group.input(), keys, group.reductions());
    return new Node.Top(parts, List.of(new RowOrder(part, true, false)), 0, 0, 1)
        .within(List.copyOf(group.keys().keySet()));
  }

  private final class Search {
    private final TimeMatch match;
    private final Predicate<Expression> isRepeat;
    private final List<Comparison> found = new ArrayList<>();

    Search(TimeMatch match, Predicate<Expression> isRepeat) {
      this.match = match;
      this.isRepeat = isRepeat;
    }

    /** {@code groupings} are those above the step, the nearest last. */
    void visit(Node step, List<Grouping> groupings) {
      switch (step) {
        case Node.Table _, Node.Values _, Node.Shared _, Node.Weigh _ -> {}
        case Node.Filter filter -> {
          filter.conditions().forEach(each -> note(each, groupings));
          visit(filter.input(), groupings);
        }
        case Node.Compute(Node input, var values) -> visit(input, over(values, groupings));
        case Node.Expand expand -> visit(expand.input(), groupings);
        case Node.Let let -> visit(let.body(), groupings);
        case Node.Union(var columns, var branches) ->
            branches.forEach(each -> visit(each.input(), over(each.named(columns), groupings)));
        case Node.Join join -> {
          visit(join.left(), groupings);
          if (join.kind().showsRight()) {
            join.conditions().forEach(each -> note(each, groupings));
            visit(join.right(), groupings);
          }
        }
        case Node.Top top when top.keepsAll() || match.picksNearest(top) ->
            visit(top.input(), groupings);
        case Node.Top top -> visitGroups(step, top.partition(), groupings);
        case Node.Window window when readsOnlyNeighbours(window) ->
            visit(window.input(), groupings);
        case Node.Window window -> visitGroups(step, window.partition(), groupings);
        case Node.Group group when match.picksNearest(group) -> visit(group.input(), groupings);
        case Node.Group group when Weighings.isNeededAt(group) -> {
          // A range cannot have a hole, so these groups are weighed whole.
          if (group.keys().values().stream().anyMatch(match::rises)) {
            visit(group.input(), over(group.keys(), groupings));
          }
        }
        case Node.Group(Node input, var keys, _) ->
            visitGroups(step, keys.values(), over(keys, groupings));
        case Node.FillGaps fill -> visitFilled(fill, groupings);
      }
    }

    private void visitGroups(Node step, Collection<Expression> keys, List<Grouping> groupings) {
      Node rows = Nodes.inputs(step).getFirst();
      List<Expression> ofTime =
          Expressions.concat(keys, match.fixedIn(rows)).stream().filter(match::rises).toList();
      if (!ofTime.isEmpty()) {
        visit(rows, Expressions.concat(groupings, List.of(new Grouping(step, ofTime))));
      }
    }

    /** Gap filling has stated each of its bounds once more, as a constant. */
    private void visitFilled(Node.FillGaps fill, List<Grouping> groupings) {
      Search written = new Search(match, isRepeat);
      written.visit(fill.input(), groupings);
      for (Comparison edge : written.found) {
        new Search(match, each -> WiderRange.isBound(each, fill.range().times(), edge.isBelow()))
            .visit(fill.input(), groupings);
      }
    }

    private void note(Expression condition, List<Grouping> groupings) {
      if (!match.followsSamples(condition) || !isRepeat.test(condition)) {
        return;
      }
      Comparison edge = match.edgeIn(condition);
      List<Node> cut =
          groupings.stream()
              .filter(each -> each.keys.stream().noneMatch(key -> isBetweenGroups(edge, key)))
              .map(Grouping::step)
              .toList();
      if (cut.stream()
          .map(step -> Nodes.of(Nodes.inputs(step).getFirst()))
          .noneMatch(isSeen -> Expressions.reads(condition, isSeen.negate()))) {
        cut.forEach(step -> cuts.computeIfAbsent(step, _ -> new LinkedHashSet<>()).add(condition));
        conditions.add(condition);
        if (edge != null) {
          found.add(edge);
        }
      }
    }
  }

  private static boolean isBetweenGroups(@Nullable Comparison edge, Expression key) {
    if (edge != null && Expressions.followsFrom(edge.left(), List.of(key))) {
      return true;
    }
    if (!(edge instanceof Comparison(Column time, _, Constant at))
        || edge.isEquality()
        || !time.type().isTimestamp()) {
      return false;
    }
    Expression across = Expressions.later(at, edge.isBelow() == edge.isStrict() ? -1 : 1);
    return !Expressions.replace(key, Map.of(time, at))
        .equals(Expressions.replace(key, Map.of(time, across)));
  }

  private static boolean readsOnlyNeighbours(Node.Window window) {
    return window.calls().values().stream().allMatch(WindowCall::readsNeighbour);
  }

  private static List<Grouping> over(Map<Column, Expression> values, List<Grouping> groupings) {
    return groupings.stream()
        .map(each ->
            new Grouping(
                each.step, Expressions.map(each.keys, key -> Expressions.replace(key, values))))
        .toList();
  }
}
