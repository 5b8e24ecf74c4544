package io.tallow.sql.rewrite;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.plan.ColumnIds;
import io.tallow.sql.plan.Comparison;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Microseconds;
import io.tallow.sql.plan.Node;
import io.tallow.sql.plan.Nodes;
import io.tallow.sql.plan.Reduction;
import io.tallow.sql.plan.Reductions;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Makes a join's right side independent of its left, by lifting the conditions that tie them into
 * the join. One scan then serves all left rows. What does not fit runs as a nested loop.
 */
record Decorrelation(ColumnIds ids) {

  /** A step that no longer reads the left side, and the conditions that it has given up. */
  private record Lifted(Node node, List<Expression> conditions) {}

  Node apply(Node node) {
    if (!(node instanceof Node.Join join) || !join.isDependent()) {
      return node;
    }
    Node flat = flatten(join);
    return flat == null ? join : flat;
  }

  private @Nullable Node flatten(Node.Join join) {
    Node.Kind kind = join.kind();
    if (join.right() instanceof Node.Compute compute && kind.showsRight()) {
      return computeAbove(join, compute);
    }
    if (kind == Node.Kind.INNER
        && join.right() instanceof Node.Expand(Node input, var series, var value, var ordinal)
        && input.equals(Node.ONE_ROW)) {
      return Nodes.where(new Node.Expand(join.left(), series, value, ordinal), join.conditions());
    }
    boolean plain =
        kind == Node.Kind.INNER
            || ((kind == Node.Kind.LEFT || kind == Node.Kind.SINGLE)
                && join.conditions().isEmpty());
    if (plain && join.right() instanceof Node.Grouped group && group.keys().isEmpty()) {
      return oneGroup(join, group);
    }
    if (plain && join.right() instanceof Node.Top top && top.partitionKeys() == 0) {
      Node nearest = top.offset() == 0 && top.count() == 1 ? nearest(join, top) : null;
      if (nearest != null) {
        return nearest;
      }
    }
    Node right = join.right();
    if (!kind.showsRight()
        && join.test() == null
        && join.conditions().isEmpty()
        && right instanceof Node.Top top
        && top.offset() == 0
        && top.count() > 0) {
      // EXISTS asks for no more than a row anyway.
      right = top.input();
    }
    Lifted lifted = lift(right, Nodes.of(join.left()));
    return lifted == null
        ? null
        : join.with(
            join.left(), lifted.node, Expressions.concat(lifted.conditions, join.conditions()));
  }

  /** Computes the right side's values after the join, where a row found a partner. */
  private @Nullable Node computeAbove(Node.Join join, Node.Compute compute) {
    Column mark = join.mark() == null ? ids.next(ValueType.BOOLEAN) : join.mark();
    Node.Join bare =
        (Node.Join)
            Nodes.map(
                join.with(Node.Side.RIGHT, compute.input()),
                input -> input,
                each -> Expressions.replace(each, compute.values()));
    boolean inner = join.kind() == Node.Kind.INNER;
    Node flat = flatten(inner ? bare : bare.as(join.kind(), mark, null));
    return flat == null
        ? null
        : new Node.Compute(
            flat,
            Nodes.mapValues(
                compute.values(), value -> inner ? value : Expressions.onlyIf(mark, value)));
  }

  /** An aggregate without GROUP BY has its row even for a left row that nothing matches. */
  private @Nullable Node oneGroup(Node.Join join, Node.Grouped group) {
    Map<Column, Reduction> reductions = new LinkedHashMap<>();
    Map<Column, Expression> values = new LinkedHashMap<>();
    group
        .reductions()
        .forEach((column, reduction) -> {
          Column found = ids.next(column.type());
          reductions.put(found, reduction);
          values.put(column, Reductions.orOfNoRows(reduction, found));
        });
    Lifted lifted =
        liftGroup(group.with(group.input(), Map.of(), reductions), Nodes.of(join.left()));
    if (lifted == null) {
      return null;
    }
    if (join.mark() != null) {
      values.put(join.mark(), Constant.TRUE);
    }
    Node joined = Node.Join.of(Node.Kind.SINGLE, join.left(), lifted.node, lifted.conditions);
    return Nodes.where(Nodes.compute(joined, values), join.conditions());
  }

  /** LIMIT 1 under an inequality on the order's first key is an as-of join. */
  private @Nullable Node nearest(Node.Join join, Node.Top top) {
    Predicate<Column> outer = Nodes.of(join.left());
    Lifted input = readsItself(top, outer) ? null : lift(top.input(), outer);
    if (input == null || top.order().isEmpty()) {
      return null;
    }
    boolean bounded = false;
    for (Expression condition : input.conditions) {
      Comparison comparison = Comparison.across(condition, outer.negate());
      if (comparison == null
          || !(comparison.isEquality()
              || Microseconds.isOf(comparison.left(), top.order().getFirst().key()))) {
        return null;
      }
      bounded |= !comparison.isEquality();
    }
    if (!bounded) {
      return null;
    }
    Node.Join paired = join.with(join.left(), input.node, input.conditions);
    if (join.kind() != Node.Kind.INNER) {
      return paired.nearest(top.order(), join.mark());
    }
    Column mark = ids.next(ValueType.BOOLEAN);
    return Nodes.where(
        paired.nearest(top.order(), mark), Expressions.concat(List.of(mark), join.conditions()));
  }

  /** Returns null if some use of the outer columns cannot be lifted. */
  private @Nullable Lifted lift(Node node, Predicate<Column> outer) {
    if (Nodes.referenced(node).stream().noneMatch(outer)) {
      return new Lifted(node, List.of());
    }
    return switch (node) {
      case Node.Filter filter -> {
        Lifted input = lift(filter.input(), outer);
        yield input == null ? null : split(input, filter.conditions(), outer);
      }
      case Node.Join join -> liftJoin(join, outer);
      case Node.Grouped group when !group.keys().isEmpty() -> liftGroup(group, outer);
      case Node.Top top when !readsItself(top, outer) -> liftTop(top, outer);
      case Node.Compute _, Node.Expand _ when !readsItself(node, outer) -> {
        Lifted input = lift(Nodes.inputs(node).getFirst(), outer);
        yield input == null
            ? null
            : new Lifted(Nodes.mapInputs(node, _ -> input.node), input.conditions);
      }
      default -> null;
    };
  }

  private static Lifted split(Lifted input, List<Expression> conditions, Predicate<Column> outer) {
    List<Expression> lifted = new ArrayList<>(input.conditions);
    List<Expression> kept = new ArrayList<>();
    conditions.forEach(each -> (Expressions.reads(each, outer) ? lifted : kept).add(each));
    return new Lifted(Nodes.where(input.node, kept), lifted);
  }

  private @Nullable Lifted liftJoin(Node.Join join, Predicate<Column> outer) {
    Lifted left = join.kind() == Node.Kind.FULL ? null : lift(join.left(), outer);
    Lifted right = lift(join.right(), outer);
    if (left == null || right == null) {
      return null;
    }
    if (join.kind() == Node.Kind.INNER) {
      Node both = join.with(left.node, right.node, List.of());
      List<Expression> lifted = Expressions.concat(left.conditions, right.conditions);
      return split(new Lifted(both, lifted), join.conditions(), outer);
    }
    return readsItself(join, outer) || !right.conditions.isEmpty()
        ? null
        : new Lifted(join.with(Node.Side.LEFT, left.node), left.conditions);
  }

  /** Groups by the inner side of each equality too. */
  private @Nullable Lifted liftGroup(Node.Grouped group, Predicate<Column> outer) {
    Lifted input = readsItself(group, outer) ? null : lift(group.input(), outer);
    List<Comparison> equalities = input == null ? null : equalities(input, outer);
    if (input == null || equalities == null || equalities.isEmpty()) {
      return null;
    }
    Map<Column, Expression> keys = new LinkedHashMap<>(group.keys());
    List<Expression> conditions = new ArrayList<>();
    for (Comparison equality : equalities) {
      // A sample that a condition hides ends no stretch of time, but one of another group does.
      if (group instanceof Node.Weigh weigh && !weigh.isOfSeries(equality.left())) {
        return null;
      }
      Column key = ids.next(equality.left().type());
      keys.put(key, equality.left());
      conditions.add(Expressions.test(Operation.EQUAL, key, equality.right()));
    }
    return new Lifted(group.with(input.node, keys, group.reductions()), conditions);
  }

  /** Counts rows apart for each value of the inner side of the equalities. */
  private @Nullable Lifted liftTop(Node.Top top, Predicate<Column> outer) {
    Lifted input = lift(top.input(), outer);
    List<Comparison> equalities = input == null ? null : equalities(input, outer);
    if (input == null || equalities == null) {
      return null;
    }
    Node.Top within = top.within(equalities.stream().map(Comparison::left).toList());
    return new Lifted(Nodes.mapInputs(within, _ -> input.node), input.conditions);
  }

  /** The conditions with their inner sides on the left, or null unless all are equalities. */
  private static @Nullable List<Comparison> equalities(Lifted lifted, Predicate<Column> outer) {
    List<Comparison> equalities = new ArrayList<>();
    for (Expression condition : lifted.conditions) {
      Comparison comparison = Comparison.across(condition, outer.negate());
      if (comparison == null || !comparison.isEquality()) {
        return null;
      }
      equalities.add(comparison);
    }
    return equalities;
  }

  private static boolean readsItself(Node node, Predicate<Column> outer) {
    return Nodes.readBy(node).stream().anyMatch(outer);
  }
}
