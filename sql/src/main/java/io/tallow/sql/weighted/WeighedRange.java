package io.tallow.sql.weighted;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.TimeGrain;
import io.tallow.sql.plan.ColumnIds;
import io.tallow.sql.plan.Comparison;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Node;
import io.tallow.sql.plan.Node.Edge;
import io.tallow.sql.plan.Nodes;
import io.tallow.sql.plan.Projection;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Follows an aggregate's time down to its table, and takes out the conditions that state its range.
 * All other conditions and joins on that way go to {@link SampleTests}.
 */
final class WeighedRange {
  /** What lies between a step and the aggregate. */
  private enum Depth {
    /** Only joins and filters. */
    OPEN,
    /** A union. */
    BRANCH,
    /** Groups, a limit or a window. More rows would change those, so a range stays in force. */
    CLOSED
  }

  private static final Set<Operation> SHIFTS =
      Set.of(
          Operation.ADD, Operation.SHIFT, Operation.CAST, Operation.TO_LOCAL, Operation.FROM_LOCAL);

  private final ColumnIds ids;
  private final Node rows;
  private final SampleTests tests;
  private final List<Edge> edges = new ArrayList<>();
  private final List<Edge> innerEdges = new ArrayList<>();
  private final List<Node> joined = new ArrayList<>();

  /** What is joined and has one row, which is the same for all samples. */
  private final List<Node> scalars = new ArrayList<>();

  private final Node samples;
  private boolean hasOuterJoin;
  private boolean isOnTop = true;

  WeighedRange(ColumnIds ids, Node rows, Expression time, SampleTests tests) {
    this.ids = ids;
    this.rows = rows;
    this.tests = tests;
    samples = withoutRange(rows, time, Depth.OPEN);
  }

  /** The rows of all times. */
  Node samples() {
    return samples;
  }

  List<Edge> edges() {
    return edges;
  }

  /** The ends of the ranges that stay in force. No value may hold past them. */
  List<Edge> innerEnds() {
    return innerEdges.stream().filter(Edge::isEnd).toList();
  }

  /** Whether a join may add rows without a time. */
  boolean hasOuterJoin() {
    return hasOuterJoin;
  }

  /** Whether a filter of the samples by the edges gives the rows as they were written. */
  boolean isOnTop() {
    return isOnTop;
  }

  /** The joined step that gives a column one value for all rows, if there is one. */
  @Nullable Node scalarWith(Column column) {
    return scalars.stream().filter(each -> Nodes.provides(each, column)).findAny().orElse(null);
  }

  /** Takes the aggregate's time in terms of the step's columns. */
  private Node withoutRange(Node node, Expression time, Depth depth) {
    List<Column> sources = TimeTests.timesIn(time).stream().filter(Nodes.of(node)).toList();
    if (sources.isEmpty()) {
      return node;
    }
    if (sources.size() > 1) {
      // USING makes one time of the two sides of a full join.
      boolean isFull =
          Nodes.any(node, step -> step instanceof Node.Join join && join.kind() == Node.Kind.FULL);
      throw (isFull ? Refusal.TIME_OF_OPTIONAL_ROW : Refusal.UNCLEAR_TIME).error();
    }
    Column source = sources.getFirst();
    tests.addStep(node, source);
    return switch (node) {
      case Node.Table _, Node.Values _ -> node;
      case Node.Shared _ -> {
        Refusal.UNCLEAR_TIME.throwIf(!ids.isSent(source));
        yield node;
      }
      case Node.Filter(Node input, var conditions) ->
          Nodes.where(withoutRange(input, time, depth), withoutBounds(conditions, time, depth));
      case Node.Compute compute -> below(node, Expressions.replace(time, compute.values()), depth);
      case Node.Expand expand -> {
        if (Nodes.provides(expand.input(), source)) {
          // A sample whose list is empty is left out.
          Nodes.expressions(expand).forEach(tests::addTest);
        }
        yield below(node, time, depth);
      }
      case Node.Let(int slot, var definition, var recursion, Node body) ->
          new Node.Let(slot, definition, recursion, withoutRange(body, time, depth));
      case Node.Top top -> below(node, time, top.keepsAll() ? depth : Depth.CLOSED);
      case Node.Window window -> {
        Refusal.UNCLEAR_TIME.throwIf(window.calls().containsKey(source));
        yield below(node, time, Depth.CLOSED);
      }
      case Node.FillGaps fill -> {
        Refusal.UNCLEAR_TIME.throwIf(fill.filled().containsKey(source));
        yield below(node, time, Depth.CLOSED);
      }
      case Node.Group group -> {
        Map<Column, Expression> inputs = new HashMap<>(group.keys());
        group
            .reductions()
            .forEach((column, each) ->
                each.inputs().stream().limit(1).forEach(input -> inputs.put(column, input)));
        Expression input = inputs.get(source);
        Refusal.UNCLEAR_TIME.throwIf(input == null || input.type() != source.type());
        yield below(node, Expressions.replace(time, inputs), Depth.CLOSED);
      }
      case Node.Union union -> inBranches(union, time, depth == Depth.OPEN ? Depth.BRANCH : depth);
      case Node.Join join -> inJoin(join, source, time, depth);
      case Node.Weigh _ -> throw new IllegalArgumentException("outer aggregates are read first");
    };
  }

  private Node below(Node step, Expression time, Depth depth) {
    return Nodes.mapInputs(step, input -> withoutRange(input, time, depth));
  }

  private Node inBranches(Node.Union union, Expression time, Depth depth) {
    Set<Set<Edge>> ranges = new HashSet<>();
    List<Projection> branches = new ArrayList<>();
    for (Projection branch : union.branches()) {
      int before = edges.size();
      int innerBefore = innerEdges.size();
      Expression own = Expressions.replace(time, branch.named(union.columns()));
      branches.add(branch.over(withoutRange(branch.input(), own, depth)));
      ranges.add(
          Set.copyOf(
              Expressions.concat(
                  edges.subList(before, edges.size()),
                  innerEdges.subList(innerBefore, innerEdges.size()))));
    }
    Refusal.UNEVEN_UNION.throwIf(ranges.size() > 1);
    return new Node.Union(union.columns(), branches);
  }

  private Node inJoin(Node.Join join, Column source, Expression time, Depth depth) {
    Node.Side side = Nodes.provides(join.left(), source) ? Node.Side.LEFT : Node.Side.RIGHT;
    boolean isInner = join.kind() == Node.Kind.INNER;
    boolean keepsOther = join.kind() == Node.Kind.LEFT && side == Node.Side.RIGHT;
    Refusal.TIME_OF_OPTIONAL_ROW.throwIf(
        join.kind() == Node.Kind.FULL || (side == Node.Side.RIGHT && !isInner && !keepsOther));
    hasOuterJoin |= keepsOther;
    Node other = join.side(side.other());
    joined.add(other);
    if ((join.kind() == Node.Kind.SINGLE || (isInner && isOneRow(other)))
        && Nodes.referenced(other).stream()
            .noneMatch(read -> isMadeIn(rows, read) && !isMadeIn(other, read))) {
      scalars.add(other);
      if (isInner && other instanceof Node.Values) {
        // A list of prices is still a lookup when it has just one.
        tests.addJoined(other, depth == Depth.OPEN);
      }
    } else if (isInner || keepsOther) {
      tests.addJoined(other, depth == Depth.OPEN);
    } else {
      tests.addOptional(join, depth == Depth.OPEN);
    }
    Node.Join below = join.with(side, withoutRange(join.side(side), time, depth));
    return isInner || keepsOther
        ? below.with(below.left(), below.right(), withoutBounds(join.conditions(), time, depth))
        : below;
  }

  private List<Expression> withoutBounds(
      List<Expression> conditions, Expression time, Depth depth) {
    List<Expression> rest = new ArrayList<>();
    for (Expression condition : conditions) {
      // Gap filling writes its range so where it must spare the rows without a time.
      boolean sparesNulls =
          condition instanceof Expression.Call(Operation operation, var operands, _)
              && operation == Operation.COALESCE
              && operands.equals(List.of(operands.getFirst(), Constant.TRUE));
      List<Expression> parts =
          sparesNulls ? Expressions.conjuncts(condition.children().getFirst()) : List.of(condition);
      List<Edge> stated = new ArrayList<>();
      parts.forEach(part -> addEdge(part, time, depth, stated));
      if (stated.size() < parts.size()) {
        tests.addTest(condition);
        rest.add(condition);
      } else if (depth == Depth.CLOSED) {
        innerEdges.addAll(stated);
        rest.add(condition);
      } else {
        edges.addAll(stated);
        hasOuterJoin |= sparesNulls;
        isOnTop &= depth == Depth.OPEN && !hasOuterJoin && condition.children().contains(time);
      }
    }
    return rest;
  }

  private void addEdge(Expression test, Expression time, Depth depth, List<Edge> stated) {
    Comparison written = Comparison.of(test);
    for (Comparison each : written == null ? List.<Comparison>of() : written.bothWays()) {
      // A joined table may turn out to have one row. If not, the planner refuses the range.
      boolean mayBeJoined = depth == Depth.OPEN && !each.isEquality();
      Expression value = carried(time, each.left(), each.right());
      if (value != null && !Expressions.reads(value, column -> !isFixed(column, mayBeJoined))) {
        stated.add(new Edge(each.operation(), value));
        return;
      }
    }
  }

  private boolean isFixed(Column column, boolean mayBeJoined) {
    return !isMadeIn(rows, column)
        || scalarWith(column) != null
        || (mayBeJoined && joined.stream().anyMatch(each -> Nodes.provides(each, column)));
  }

  /** Turns a bound of a part of the time into one of the time, or returns null if there is none. */
  private static @Nullable Expression carried(Expression time, Expression part, Expression bound) {
    if (time.equals(part) || (part instanceof Column && TimeGrain.isStartOfBucket(time, part))) {
      return bound;
    }
    if (time instanceof Expression.Call(Operation operation, var operands, var type)
        && SHIFTS.contains(operation)
        && type.isTimestamp()
        && operands.getFirst().type().isTimestamp()
        && operands.stream().skip(1).allMatch(Constant.class::isInstance)) {
      Expression inner = carried(operands.getFirst(), part, bound);
      List<Expression> constants = operands.subList(1, operands.size());
      return inner == null
          ? null
          : new Expression.Call(operation, Expressions.concat(List.of(inner), constants), type);
    }
    return null;
  }

  static boolean isMadeIn(Node tree, Column column) {
    return Nodes.any(tree, step -> Nodes.provides(step, column));
  }

  private static boolean isOneRow(Node node) {
    return (node instanceof Node.Values values && values.rows().size() == 1)
        || (node instanceof Node.Group group && group.keys().isEmpty())
        || (node instanceof Node.Top top && top.partitionKeys() == 0 && top.count() == 1)
        || ((node instanceof Node.Filter || node instanceof Node.Compute)
            && isOneRow(Nodes.inputs(node).getFirst()));
  }
}
