package io.tallow.sql.plan;

import static java.util.Objects.requireNonNull;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.Weighing;
import io.tallow.sql.syntax.Errors;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Takes the conditions on the time out of the input of time-weighted aggregates. They give the
 * range to weigh over, but must not hide the samples next to it.
 */
public final class WeighedRange {
  private final Expression time;
  private final Node rows;
  private final Set<Expression> conditions = new LinkedHashSet<>();

  /** The other conditions that every sample has passed. */
  private final List<Expression> others = new ArrayList<>();

  /** The columns that those conditions make equal to the time. */
  private final Map<Column, Expression> aliases = new HashMap<>();

  private @Nullable Node stored;
  private boolean readsUnion;
  private boolean mayBecomeNull;

  public WeighedRange(Node input, Expression time) {
    this.time = time;
    // An equality may lie below the condition that needs it, so the first walk only finds those.
    var _ = withoutRange(input);
    others.clear();
    this.rows = withoutRange(input);
  }

  /** The time of a step's time-weighted aggregates, or null if it has none. */
  public static @Nullable Expression timeOf(Node step) {
    if (step instanceof Node.Group group) {
      for (Reduction reduction : group.reductions().values()) {
        if (reduction instanceof Reduction.TimeWeighted weighted) {
          return weighted.time();
        }
      }
    }
    return null;
  }

  /** The input over all times. */
  public Node rows() {
    return rows;
  }

  public List<Expression> conditions() {
    return List.copyOf(conditions);
  }

  /**
   * Whether an outer join adds rows without a time, which the range would drop if it stood above
   * it.
   */
  public boolean mayBecomeNull() {
    return mayBecomeNull;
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
      if (condition.children().getLast() instanceof Constant bound && bound.hasValue()) {
        // Gap filling repeats "time > a" as "time >= a + 1 ns", and the range still starts at a.
        if (stated.first() != Long.MIN_VALUE && stated.first() >= times.first()) {
          from = stated.first() > times.first() ? bound.asLong() : Math.min(from, bound.asLong());
        }
        to = stated.last() == Long.MAX_VALUE ? to : Math.min(to, bound.asLong());
      }
      times = times.intersect(stated);
    }
    return new Weighing(from, to, times.first(), times.last(), now, bucket, null);
  }

  /** Checks the query as it was written, since rewrites add tests of the time to as-of joins. */
  void requirePlain() {
    if (others.stream().anyMatch(condition -> testsAlone(condition, time))) {
      throw Errors.unsupported(
          "a time-weighted aggregate whose range is not written as time >= start AND time < end");
    }
    if (readsUnion && !conditions.isEmpty()) {
      throw Errors.unsupported(
          "a time-weighted aggregate over a range of a UNION (compute it in each branch)");
    }
  }

  /** Checks the query once its subqueries have been read, and their values are constants. */
  void requireSameForAllRows() {
    if (others.stream().anyMatch(condition -> hasVaryingBound(condition, time, rows))) {
      throw Errors.unsupported(
          "a time-weighted aggregate whose range comes from joined rows (compute it in a LATERAL subquery)");
    }
  }

  /**
   * Such a test would only hide samples, and the values next to them would be held in their place.
   */
  static boolean testsAlone(Expression condition, Expression time) {
    return (condition.type() == ValueType.BOOLEAN
            && Expressions.columns(List.of(condition)).equals(Set.of(time)))
        || condition.children().stream().anyMatch(part -> testsAlone(part, time));
  }

  /** In the outline that EXPLAIN shows, shared rows and outer columns stand for later constants. */
  static boolean hasVaryingBound(Expression condition, Expression time, Node rows) {
    Comparison bound = Comparison.across(condition, time::equals);
    return bound != null
        && !bound.isEquality()
        && bound.left().equals(time)
        && Expressions.reads(
            bound.right(),
            column ->
                Nodes.provides(rows, column)
                    && !Nodes.any(
                        rows, step -> step instanceof Node.Shared && Nodes.provides(step, column)));
  }

  /** Takes the range out of some conditions, and returns the rest. */
  private List<Expression> take(List<Expression> all) {
    List<Expression> rest = new ArrayList<>();
    for (Expression condition : all) {
      Expression ofTime = Expressions.replace(condition, aliases);
      if (TimeRange.statedBy(ofTime, time) != null) {
        conditions.add(ofTime);
        continue;
      }
      rest.add(condition);
      Comparison same = Comparison.across(condition, time::equals);
      if (same != null
          && same.isEquality()
          && same.left().equals(time)
          && same.right() instanceof Column alias) {
        aliases.put(alias, time);
      }
    }
    others.addAll(rest);
    return rest;
  }

  private Node withoutRange(Node node) {
    if (!Expressions.reads(time, Nodes.of(node))
        && aliases.keySet().stream().noneMatch(Nodes.of(node))) {
      return node;
    }
    Node rest =
        switch (node) {
          case Node.Filter filter -> {
            List<Expression> kept = take(filter.conditions());
            yield Nodes.where(withoutRange(filter.input()), kept);
          }
          case Node.Join join when join.kind() == Node.Kind.INNER ->
              Nodes.mapInputs(
                  join.with(join.left(), join.right(), take(join.conditions())),
                  this::withoutRange);
          case Node.Compute _, Node.Join _ -> Nodes.mapInputs(node, this::withoutRange);
          case Node.Let let ->
              new Node.Let(let.slot(), let.definition(), let.recursion(), withoutRange(let.body()));
          case Node.Top top when top.offset() == 0 && top.count() == Node.NO_LIMIT ->
              withoutRange(top.input());
          case Node.Top _, Node.Window _ -> {
            // More rows would change what these steps give, so their range stays in force.
            conditions.addAll(new WeighedRange(Nodes.inputs(node).getFirst(), time).conditions);
            yield node;
          }
          default -> node;
        };
    readsUnion |= node instanceof Node.Union;
    mayBecomeNull |=
        node instanceof Node.Join join
            && join.kind() != Node.Kind.INNER
            && (join.kind() == Node.Kind.FULL || Expressions.reads(time, Nodes.of(join.right())));
    Node.Table table = Nodes.tableOf(rest);
    if (table != null && table.time().equals(time)) {
      stored = rest;
    }
    return rest;
  }
}
