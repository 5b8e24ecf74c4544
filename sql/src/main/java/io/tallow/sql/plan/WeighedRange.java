package io.tallow.sql.plan;

import static java.util.Objects.requireNonNull;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.Weighing;
import io.tallow.sql.syntax.Errors;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Takes the conditions on the time out of the input of time-weighted aggregates. They give the
 * range to weigh over, but must not hide the samples next to it.
 */
final class WeighedRange {
  private final Expression time;
  private final Node rows;
  private final List<Expression> conditions = new ArrayList<>();
  private @Nullable Node stored;

  WeighedRange(Node input, Expression time) {
    this.time = time;
    this.rows = withoutRange(input);
  }

  /** The input over all times. */
  Node rows() {
    return rows;
  }

  List<Expression> conditions() {
    return conditions;
  }

  /** The part of the rows that reads and filters the time's table, if only joins lie above it. */
  @Nullable Node stored() {
    return stored;
  }

  Weighing weighing(long now, Expression.@Nullable Bucket bucket) {
    TimeRange times = TimeRange.ALL;
    long from = Long.MIN_VALUE;
    long to = Long.MAX_VALUE;
    for (Expression condition : conditions) {
      TimeRange stated = requireNonNull(TimeRange.statedBy(condition, time));
      times = times.intersect(stated);
      if (condition.children().getLast() instanceof Constant bound && bound.hasValue()) {
        from = stated.first() == Long.MIN_VALUE ? from : Math.max(from, bound.asLong());
        to = stated.last() == Long.MAX_VALUE ? to : Math.min(to, bound.asLong());
      }
    }
    return new Weighing(from, to, times.first(), times.last(), now, bucket, null);
  }

  /**
   * Such a test would only hide samples, and the values next to them would be held in their place.
   */
  private boolean testsTimeAlone(Expression condition) {
    return (condition.type() == ValueType.BOOLEAN
            && Expressions.columns(List.of(condition)).equals(Set.of(time)))
        || condition.children().stream().anyMatch(this::testsTimeAlone);
  }

  private boolean hasRange(Node.Union union) {
    int position = union.columns().indexOf(time);
    return position >= 0
        && union.branches().stream()
            .anyMatch(branch ->
                !new WeighedRange(branch.input(), branch.outputs().get(position))
                    .conditions.isEmpty());
  }

  private Node withoutRange(Node node) {
    Node rest =
        switch (node) {
          case Node.Filter filter -> {
            List<Expression> others = new ArrayList<>();
            for (Expression condition : filter.conditions()) {
              (TimeRange.statedBy(condition, time) == null ? others : conditions).add(condition);
            }
            if (others.stream().anyMatch(this::testsTimeAlone)) {
              throw Errors.unsupported(
                  "a time-weighted aggregate whose range is not written as time >= start AND time < end");
            }
            yield Nodes.where(withoutRange(filter.input()), others);
          }
          case Node.Compute _, Node.Join _ -> Nodes.mapInputs(node, this::withoutRange);
          case Node.Top top when top.offset() == 0 && top.count() == Node.NO_LIMIT ->
              withoutRange(top.input());
          case Node.Top _, Node.Window _ -> {
            // More rows would change what these steps give, so their range stays in force.
            var _ =
                Nodes.mapInputs(
                    node,
                    input -> {
                      conditions.addAll(new WeighedRange(input, time).conditions);
                      return input;
                    });
            yield node;
          }
          case Node.Union union when hasRange(union) ->
              throw Errors.unsupported(
                  "a time-weighted aggregate over a range of a UNION (compute it in each branch)");
          default -> node;
        };
    Node.Table table = Nodes.tableOf(rest);
    if (table != null && table.time().equals(time)) {
      stored = rest;
    }
    return rest;
  }
}
