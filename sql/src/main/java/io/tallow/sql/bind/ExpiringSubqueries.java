package io.tallow.sql.bind;

import io.tallow.model.TableSchema;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.ScanPlan;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Node;
import io.tallow.sql.plan.Nodes;

/**
 * The subqueries of a statement that read tables whose rows expire.
 *
 * <p>What such a subquery names, as in {@code turbine IN (SELECT ...)}, holds for all times. What
 * it leaves out, as in {@code time NOT IN (SELECT ...)}, may only have expired.
 */
record ExpiringSubqueries(Node rows) {
  /** Whether a condition could choose a row just because a subquery no longer sees its like. */
  boolean mayChooseByAbsence() {
    return Nodes.any(rows, ExpiringSubqueries::expires)
        && Nodes.any(
            rows,
            node ->
                node instanceof Node.Filter filter
                    && !filter.conditions().stream().allMatch(this::onlyNames));
  }

  private boolean onlyNames(Expression condition) {
    if (!(condition instanceof Expression.Call call)
        || Expressions.columns(call.arguments()).stream().noneMatch(this::isResult)) {
      return true;
    }
    return switch (call.operation()) {
      case AND, OR -> call.arguments().stream().allMatch(this::onlyNames);
      case EQUAL, IN, ANY ->
          call.arguments().stream().noneMatch(each -> each.type() == ValueType.BOOLEAN);
      default -> false;
    };
  }

  private boolean isResult(Expression.Column column) {
    return Nodes.any(
        rows,
        node ->
            node instanceof Node.Join join
                && (join.kind() == Node.Kind.MARK
                    ? column.equals(join.mark())
                    : join.kind() == Node.Kind.SINGLE && Nodes.of(join.right()).test(column))
                && Nodes.any(join.right(), read -> read instanceof Node.Shared || expires(read)));
  }

  private static boolean expires(Node node) {
    if (!(node instanceof Node.Table read)) {
      return false;
    }
    TableSchema table = read.schema();
    return (table.ttlNanos() != 0 || table.expiredBefore() != Long.MIN_VALUE)
        && ScanPlan.Table.of(table).rollup() == null;
  }
}
