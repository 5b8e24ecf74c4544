package io.tallow.sql.plan;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.sql.plan.Node.Edge;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A test of the time that gives a time-weighted aggregate no range, but may repeat it.
 *
 * @param edge what it says of the aggregate's time, if it is a plain bound
 */
record TimeCondition(Expression condition, Expression time, @Nullable Edge edge) {

  static TimeCondition of(Expression condition, Expression time, WeighedRange.Reading reading) {
    Comparison written = Comparison.of(condition);
    Comparison bound =
        written != null && written.right().equals(time) ? written.flipped() : written;
    return new TimeCondition(
        condition,
        time,
        bound != null && bound.left().equals(time)
            ? reading.ofTime(new Edge(bound.operation(), bound.right()))
            : null);
  }

  /** The tests that pick the rows of a join's right side by their own time. */
  static List<TimeCondition> in(Node.Join join, Column time, WeighedRange.Reading reading) {
    Node joined =
        Nodes.where(
            join.right(),
            join.conditions().stream()
                .filter(each -> !Expressions.reads(each, Nodes.of(join.left())))
                .toList());
    Set<Column> own = Nodes.withSources(Set.of(time), joined);
    var tests = new TimeTests(joined, own, column -> !own.contains(column));
    List<Expression> plain = conditionsIn(joined, false);
    List<TimeCondition> limits = new ArrayList<>();
    for (Expression condition : conditionsIn(joined, true)) {
      if (tests.picksTimes(condition)) {
        limits.add(
            plain.contains(condition)
                ? of(condition, time, reading)
                : new TimeCondition(condition, time, null));
      }
    }
    return limits;
  }

  private static List<Expression> conditionsIn(Node node, boolean belowAnyStep) {
    List<Expression> found = new ArrayList<>(Nodes.conditionsOf(node));
    if (belowAnyStep || node instanceof Node.Filter || node instanceof Node.Compute) {
      Nodes.inputs(node).forEach(input -> found.addAll(conditionsIn(input, belowAnyStep)));
    }
    return found;
  }

  /** Whether every time within a bound passes this test. */
  boolean followsFrom(Edge bound) {
    if (edge == null || !Expressions.columns(List.of(edge.value(), bound.value())).isEmpty()) {
      return bound.equals(edge);
    }
    TimeRange allowed = TimeRange.statedBy(edge.on(time), time);
    TimeRange asked = TimeRange.statedBy(bound.on(time), time);
    return allowed != null
        && asked != null
        && allowed.first() <= asked.first()
        && asked.last() <= allowed.last();
  }

  boolean mayEndSeries() {
    return edge == null || edge.isEnd();
  }
}
