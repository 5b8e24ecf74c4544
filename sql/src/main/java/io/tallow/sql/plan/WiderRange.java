package io.tallow.sql.plan;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.Timestamps;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.Aggregate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Widens the repeated range of a joined step that needs one: gap filling, or a window that would
 * otherwise sort a table's whole history. The new range takes in each series' nearest sample. It
 * goes further by the length of the written one, for the rows that give those samples their values.
 *
 * @param tables the tables of the samples
 * @param conditions a row that passes these is a sample
 * @param now where a range without an end ends
 * @param needsLater whether the samples after the range count too
 */
record WiderRange(
    ColumnIds ids,
    List<Node.Table> tables,
    List<Expression> conditions,
    long now,
    boolean needsLater) {
  private static final ValueType TIME = ValueType.TIMESTAMP;
  private static final long WIDEST_MARGIN = 366 * Timestamps.DAY;

  /** Makes a step with others in the place of some bounds, so that it reaches some times. */
  interface Step {
    Node with(Map<Expression, Expression> bounds, List<Expression> reach);
  }

  /** The times that a condition allows, by comparing them with a constant. */
  static TimeRange statedBy(Expression condition) {
    Comparison test = Comparison.of(condition);
    TimeRange stated =
        test == null || test.left().type() != TIME
            ? null
            : TimeRange.statedBy(condition, test.left());
    return stated == null ? TimeRange.ALL : stated;
  }

  static boolean isBound(Expression condition, TimeRange times, boolean isEnd) {
    TimeRange side =
        isEnd
            ? new TimeRange(Long.MIN_VALUE, times.last())
            : new TimeRange(times.first(), Long.MAX_VALUE);
    return side.equals(statedBy(condition));
  }

  /** For a step whose range is all that its repeats state. */
  Node widen(List<Expression> repeats, Step step) {
    TimeRange times =
        repeats.stream().map(WiderRange::statedBy).reduce(TimeRange.ALL, TimeRange::intersect);
    if (times.first() == Long.MIN_VALUE) {
      return step.with(Map.of(), List.of());
    }
    TimeRange ended = times.last() == Long.MAX_VALUE ? new TimeRange(times.first(), now) : times;
    return widen(new Plan.BucketRange(new Column(0, TIME), 1, ended), repeats, step);
  }

  Node widen(Plan.BucketRange range, List<Expression> repeats, Step step) {
    Map<Expression, Expression> wider = new HashMap<>();
    List<Node> searches = new ArrayList<>();
    List<Expression> reach = new ArrayList<>();
    for (boolean isEnd : List.of(false, true)) {
      List<Expression> bounds =
          repeats.stream().filter(each -> isBound(each, range.times(), isEnd)).toList();
      if (!bounds.isEmpty()) {
        Expression edge = edge(range, isEnd, searches);
        reach.add(Expressions.later(edge, isEnd ? -1 : 0));
        Operation operation = isEnd ? Operation.LESS : Operation.GREATER_OR_EQUAL;
        for (Expression bound : bounds) {
          wider.put(bound, Expressions.test(operation, bound.children().getFirst(), edge));
        }
      }
    }
    Node rows = step.with(wider, reach);
    for (Node search : searches) {
      rows = Node.Join.of(Node.Kind.INNER, search, rows, List.of());
    }
    return rows;
  }

  /** A new edge between two buckets. It reads the one row of each search that it adds. */
  private Expression edge(Plan.BucketRange range, boolean isEnd, List<Node> searches) {
    Constant written = Constant.of(TIME, isEnd ? range.times().last() : range.times().first());
    List<Expression> times = new ArrayList<>(List.of(written));
    for (Node.Table table : tables) {
      Column furthest = ids.next(TIME);
      searches.add(search(table, written, isEnd, furthest));
      times.add(furthest);
    }
    long margin = (Math.min(range.steps(), WIDEST_MARGIN / range.step()) + 2) * range.step();
    // Near the ends of time there is no room for a margin.
    margin = Math.abs((double) written.asLong()) + 2.0 * (double) margin < 0x1p63 ? margin : 0;
    Expression time =
        Expressions.later(
            new Expression.Call(isEnd ? Operation.GREATEST : Operation.LEAST, times, TIME),
            isEnd ? margin : -margin);
    return Expressions.replace(range.bucketOfTime(), Map.of(new Column(0, TIME), time));
  }

  /** Finds the furthest of the series' nearest samples beyond an edge. */
  private Node search(Node.Table table, Constant edge, boolean isEnd, Column furthest) {
    List<Expression> isBeyond = new ArrayList<>(conditions);
    isBeyond.removeIf(each -> Expressions.reads(each, Nodes.of(table).negate()));
    isBeyond.add(Expressions.test(isEnd ? Operation.GREATER : Operation.LESS, table.time(), edge));
    var inwards = isEnd ? Aggregate.Function.MIN : Aggregate.Function.MAX;
    var outwards = isEnd ? Aggregate.Function.MAX : Aggregate.Function.MIN;
    Column nearest = ids.next(TIME);
    Node series =
        new Node.Group(
            Nodes.where(table, isBeyond),
            Node.Group.distinct(table, table.tags()).keys(),
            Map.of(nearest, Reductions.of(inwards, table.time())));
    return new Copies(ids, List.of())
        .overCopies(
            new Node.Group(series, Map.of(), Map.of(furthest, Reductions.of(outwards, nearest))));
  }
}
