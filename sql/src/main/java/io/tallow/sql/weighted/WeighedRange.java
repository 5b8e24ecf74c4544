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
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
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
    /** A union without ALL. Rows of other times cannot change which of its rows are repeats. */
    DISTINCT_BRANCH,
    /** Groups, a limit or a window. More rows would change those, so a range stays in force. */
    CLOSED
  }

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
        yield below(
            node,
            Expressions.replace(time, inputs),
            isOfUnion(group, depth) ? Depth.DISTINCT_BRANCH : Depth.CLOSED);
      }
      case Node.Union union -> inBranches(union, time, depth == Depth.OPEN ? Depth.BRANCH : depth);
      case Node.Join join -> inJoin(join, source, time, depth);
      case Node.Weigh _ -> throw new IllegalArgumentException("outer aggregates are read first");
    };
  }

  /** Whether the groups only drop the repeats of a union, or those of a table in its branch. */
  private static boolean isOfUnion(Node.Group group, Depth depth) {
    return depth != Depth.CLOSED
        && group.isDistinct()
        && ((group.input() instanceof Node.Union && !group.keys().isEmpty())
            || (depth == Depth.DISTINCT_BRANCH && Nodes.tableOf(group.input()) != null));
  }

  private Node below(Node step, Expression time, Depth depth) {
    return Nodes.mapInputs(step, input -> withoutRange(input, time, depth));
  }

  private Node inBranches(Node.Union union, Expression time, Depth depth) {
    List<List<Edge>> ranges = new ArrayList<>();
    List<List<Edge>> innerRanges = new ArrayList<>();
    List<Projection> branches = new ArrayList<>();
    for (Projection branch : union.branches()) {
      int before = edges.size();
      int innerBefore = innerEdges.size();
      Expression own = Expressions.replace(time, branch.named(union.columns()));
      branches.add(branch.over(withoutRange(branch.input(), own, depth)));
      ranges.add(removeFrom(before, edges));
      innerRanges.add(removeFrom(innerBefore, innerEdges));
    }
    edges.addAll(ranges.stream().reduce(EqualRanges::of).orElseThrow());
    innerEdges.addAll(innerRanges.stream().reduce(EqualRanges::of).orElseThrow());
    return new Node.Union(union.columns(), branches);
  }

  private static List<Edge> removeFrom(int first, List<Edge> all) {
    List<Edge> removed = List.copyOf(all.subList(first, all.size()));
    all.subList(first, all.size()).clear();
    return removed;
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
    // The subqueries of an outer join's ON are joined to the side that it keeps.
    for (Node kept = other; kept instanceof Node.Join subquery; kept = subquery.left()) {
      if (subquery.kind() == Node.Kind.SINGLE && runsAlone(subquery.right())) {
        scalars.add(subquery.right());
      }
    }
    if ((join.kind() == Node.Kind.SINGLE || (isInner && isOneRow(other))) && runsAlone(other)) {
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

  private boolean runsAlone(Node subquery) {
    return Nodes.referenced(subquery).stream()
        .noneMatch(read -> Nodes.isMadeIn(rows, read) && !Nodes.isMadeIn(subquery, read));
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
      List<List<Edge>> ofParts = parts.stream().map(part -> edgesOf(part, time, depth)).toList();
      List<Edge> stated = ofParts.stream().flatMap(List::stream).toList();
      if (ofParts.stream().anyMatch(List::isEmpty)) {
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

  /** Gives none for a test that is no bound. */
  private List<Edge> edgesOf(Expression test, Expression time, Depth depth) {
    Comparison written = Comparison.of(test);
    for (Comparison way : written == null ? List.<Comparison>of() : written.bothWays()) {
      Comparison each = Midnights.bounding(way);
      // A joined table may turn out to have one row. If not, the planner refuses the range.
      boolean mayBeJoined = depth == Depth.OPEN && !each.isEquality();
      if (Expressions.reads(each.right(), column -> !isFixed(column, mayBeJoined))) {
        continue;
      }
      Expression value = carried(time, each.left(), each.right());
      if (value != null) {
        return List.of(new Edge(each.operation(), value, false, List.of()));
      }
      for (Expression part = each.left(); Shift.isStep(part); ) {
        part = part.children().getFirst();
        if (takesBoundsOf(time, part)) {
          var steps = Shift.between(part, each.left()).steps();
          return (each.isEquality()
                  ? Stream.of(Operation.GREATER_OR_EQUAL, Operation.LESS_OR_EQUAL)
                  : Stream.of(each.operation()))
              .map(side -> new Edge(side, each.right(), false, steps))
              .toList();
        }
      }
    }
    return List.of();
  }

  private boolean isFixed(Column column, boolean mayBeJoined) {
    return !Nodes.isMadeIn(rows, column)
        || scalarWith(column) != null
        || (mayBeJoined && joined.stream().anyMatch(each -> Nodes.provides(each, column)));
  }

  private static boolean takesBoundsOf(Expression time, Expression part) {
    return time.equals(part) || (part instanceof Column && TimeGrain.isStartOfBucket(time, part));
  }

  /**
   * Turns a bound of a part of the time into one of the time, or returns null if there is none.
   * {@link StoredInstants} has left only even shifts, and steps that make an instant of a reading.
   */
  private static @Nullable Expression carried(Expression time, Expression part, Expression bound) {
    if (takesBoundsOf(time, part)) {
      return bound;
    }
    if (time instanceof Expression.Call step
        && (Shift.isStep(step) || step.operation() == Operation.FIRST_AT_LOCAL)) {
      Expression inner = carried(step.argument(0), part, bound);
      return inner == null ? null : Shift.over(inner, step);
    }
    return null;
  }

  private static boolean isOneRow(Node node) {
    return (node instanceof Node.Values values && values.rows().size() == 1)
        || (node instanceof Node.Group group && group.keys().isEmpty())
        || (node instanceof Node.Top top && top.partitionKeys() == 0 && top.count() == 1)
        || ((node instanceof Node.Filter || node instanceof Node.Compute)
            && isOneRow(Nodes.inputs(node).getFirst()));
  }
}
