package io.tallow.engine.correction;

import io.tallow.engine.series.TimeSet;
import io.tallow.model.expression.Evaluator;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.Rows;
import io.tallow.model.expression.TimeGrain;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Vector;
import io.tallow.model.scan.ScanPlan;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of some series at some times. A condition on only tags and time is a union of these.
 *
 * @param series conditions on tags, which must all hold
 */
record TagsAndTimes(List<Expression> series, TimeSet times) {
  private static final int MOST_PARTS = 256;
  private static final int MOST_STEPS = 1 << 18;

  /**
   * Takes a condition apart within some times, of which there are any. Returns null if it cannot.
   */
  static @Nullable List<TagsAndTimes> of(
      @Nullable Expression condition, Expression.Column time, TimeSet span) {
    if (condition == null || !condition.columnIds().contains(time.id())) {
      return List.of(new TagsAndTimes(condition == null ? List.of() : List.of(condition), span));
    }
    if (condition.columnIds().size() == 1) {
      NavigableSet<Long> edges = new TreeSet<>(Set.of(span.first()));
      return addEdges(condition, time, span, edges)
          ? List.of(
              new TagsAndTimes(
                  List.of(),
                  timesOf(
                      condition, edges.subSet(span.first(), true, span.last(), true), span.last())))
          : null;
    }
    if (!(condition instanceof Expression.Call call)
        || (call.operation() != Operation.AND && call.operation() != Operation.OR)) {
      return null;
    }
    boolean isUnion = call.operation() == Operation.OR;
    List<TagsAndTimes> all = isUnion ? List.of() : List.of(new TagsAndTimes(List.of(), span));
    for (Expression operand : call.arguments()) {
      List<TagsAndTimes> parts = of(operand, time, span);
      if (parts == null) {
        return null;
      }
      all =
          (isUnion
                  ? Stream.concat(all.stream(), parts.stream())
                  : all.stream().flatMap(each -> parts.stream().map(each::and)))
              .toList();
      if (all.size() > MOST_PARTS) {
        return null;
      }
    }
    return all;
  }

  private TagsAndTimes and(TagsAndTimes other) {
    return new TagsAndTimes(
        Stream.concat(series.stream(), other.series.stream()).toList(),
        times.minus(other.times.complement()));
  }

  /** Returns a scan of those of a plan's series that are among these, without its row filter. */
  ScanPlan seriesIn(ScanPlan plan) {
    Expression all =
        Stream.concat(Stream.<Expression>ofNullable(plan.seriesFilter()), series.stream())
            .reduce(
                (one, other) -> Expression.Call.of(Operation.AND, ValueType.BOOLEAN, one, other))
            .orElse(null);
    return plan.withRowFilter(null).ofSeries(plan.tagFilters(), all);
  }

  /** Adds every time at which a function of the time may change, or returns false. */
  private static boolean addEdges(
      Expression function, Expression time, TimeSet span, Set<Long> edges) {
    Expression.Bucket grain = TimeGrain.of(List.of(function), time, span.first());
    if (grain == null) {
      return true;
    }
    if (((double) span.last() - span.first()) / grain.width() <= MOST_STEPS) {
      for (long edge = grain.floor(span.last()); edge > span.first(); edge -= grain.width()) {
        edges.add(edge);
      }
      return true;
    }
    if (!(function instanceof Expression.Call call)) {
      return false;
    }
    return switch (call.operation()) {
      case AND, OR, NOT ->
          call.arguments().stream().allMatch(each -> addEdges(each, time, span, edges));
      case EQUAL, NOT_EQUAL, LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL, IN -> {
        for (Expression operand : call.arguments()) {
          if (operand instanceof Expression.Constant bound && bound.bits() != null) {
            edges.addAll(List.of(bound.asLong(), bound.asLong() + 1));
          }
        }
        yield call.arguments().stream()
            .allMatch(each -> each instanceof Expression.Constant || each.equals(time));
      }
      default -> false;
    };
  }

  private static TimeSet timesOf(Expression condition, Set<Long> ascendingEdges, long last) {
    long[] edges = ascendingEdges.stream().mapToLong(Long::longValue).toArray();
    int[] matching =
        Evaluator.select(
            condition, Rows.of(edges.length, _ -> new Vector.Longs(edges, null, edges.length)));
    return TimeSet.unionOf(
        Arrays.stream(matching)
            .mapToObj(
                i -> new TimeSet.Range(edges[i], i + 1 < edges.length ? edges[i + 1] - 1 : last)));
  }
}
