package io.tallow.influxql.plan;

import static java.util.Objects.requireNonNull;

import io.tallow.influxql.syntax.Expr;
import io.tallow.influxql.syntax.Type;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.scan.ScanPlan.RowOrder;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Node;
import io.tallow.sql.plan.Nodes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A step whose rows are the points of some series. Everything else is an expression over the step.
 *
 * @param tags those that name a series. One that the measurement lacks is a null constant.
 * @param values by the name or the call that each stands for
 * @param ties orders the rows of a series that have one time. It is empty only if there are none.
 */
record Rows(
    Node node,
    Map<String, Expression> tags,
    Expression time,
    Map<Expr, Expression> values,
    List<RowOrder> ties) {

  /** A column as the type that is asked for. Only numbers convert, and any other is then null. */
  static Expression as(Type wanted, Type own, @Nullable Expression column) {
    return column != null && (wanted == own || (wanted.isNumber() && own.isNumber()))
        ? Build.convert(column, Build.typeOf(wanted))
        : Constant.nullOf(Build.typeOf(wanted));
  }

  Expression value(Expr of) {
    return requireNonNull(values.get(of));
  }

  /** The tags that can differ, in the order of their names. */
  List<Expression> series() {
    List<Expression> keys = new ArrayList<>(tags.values());
    keys.removeIf(Constant.class::isInstance);
    return keys;
  }

  /** The order within a series. */
  List<RowOrder> order(boolean descending) {
    return Expressions.concat(List.of(Build.by(time, descending)), ties);
  }

  Rows over(Node other) {
    return new Rows(other, tags, time, values, ties);
  }

  Rows where(Expression condition) {
    return over(Nodes.where(node, Expressions.conjuncts(condition)));
  }

  Rows at(Expression otherTime, List<RowOrder> otherTies) {
    return new Rows(node, tags, otherTime, values, otherTies);
  }

  /** With more values, or others in the place of some. */
  Rows with(Map<? extends Expr, Expression> more) {
    Costs.looks(4L * values.size());
    Map<Expr, Expression> all = new HashMap<>(values);
    all.putAll(more);
    return new Rows(node, tags, time, all, ties);
  }

  /** Keeps so many rows of each partition after an offset, and sorts them. */
  Rows first(List<RowOrder> partition, List<RowOrder> order, long offset, long count) {
    List<RowOrder> keys = new ArrayList<>(partition);
    keys.removeIf(each -> each.key() instanceof Constant);
    int partitionKeys = keys.size();
    for (RowOrder each : order) {
      if (!(each.key() instanceof Constant)) {
        keys.add(each);
      }
    }
    boolean keepsAll = offset == 0 && count == Node.NO_LIMIT;
    return keepsAll && keys.isEmpty()
        ? this
        : over(new Node.Top(node, keys, keepsAll ? 0 : partitionKeys, offset, count));
  }
}
