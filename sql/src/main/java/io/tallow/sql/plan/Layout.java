package io.tallow.sql.plan;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.scan.ScanPlan.RowOrder;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A plan, and what each of its columns holds in the terms of the {@link Node}s. */
public final class Layout {
  private final Plan plan;
  private final List<? extends Expression> held;
  private final Map<Expression, Integer> positions = new HashMap<>();
  private boolean onlyColumns = true;

  public Layout(Plan plan, List<? extends Expression> held) {
    this.plan = plan;
    this.held = held;
    for (int position = 0; position < held.size(); position++) {
      positions.putIfAbsent(held.get(position), position);
      onlyColumns &= held.get(position) instanceof Column;
    }
  }

  public Plan plan() {
    return plan;
  }

  public List<? extends Expression> held() {
    return held;
  }

  /** The same columns from another plan. */
  public Layout from(Plan other) {
    return new Layout(other, held);
  }

  /** The columns of a plan that adds some to these. */
  Layout from(Plan other, Collection<? extends Expression> added) {
    return new Layout(other, Expressions.concat(held, added));
  }

  public int positionOf(Expression value) {
    Integer position = positions.get(value);
    if (position == null) {
      throw new IllegalStateException("the plan lacks " + value);
    }
    return position;
  }

  /**
   * The expression with positions in place of ids, and of what has been computed already. A
   * constant stays, since some operations take nothing else.
   */
  public Expression resolve(Expression expression) {
    if (expression instanceof Expression.Constant) {
      return expression;
    }
    return expression instanceof Column || (!onlyColumns && positions.containsKey(expression))
        ? new Column(positionOf(expression), expression.type())
        : expression.mapChildren(this::resolve);
  }

  List<Expression> resolve(Collection<? extends Expression> expressions) {
    return Expressions.map(expressions, this::resolve);
  }

  /**
   * The same columns, with those of computed values under ids that nothing reads. Where a step
   * turns them to null, they no longer hold what their expressions give.
   */
  Layout forgettingComputed(ColumnIds ids) {
    return new Layout(
        plan, Expressions.map(held, each -> each instanceof Column ? each : ids.next(each.type())));
  }

  /** Exactly these values. */
  public Layout project(List<? extends Expression> outputs) {
    return outputs.equals(held)
        ? this
        : new Layout(new Plan.Project(plan, resolve(outputs)), outputs);
  }

  /** These values too. */
  public Layout including(List<Expression> values) {
    Set<Expression> missing = new LinkedHashSet<>(values);
    missing.removeIf(positions::containsKey);
    return project(Expressions.concat(held, missing));
  }

  /** The keys must be among the values held. */
  public List<Plan.SortKey> sortKeys(List<RowOrder> order) {
    return order.stream()
        .map(each ->
            new Plan.SortKey(
                positionOf(each.key()), each.key().type(), each.descending(), each.nullsFirst()))
        .toList();
  }
}
