package io.tallow.sql.bind;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Node;
import io.tallow.sql.plan.Nodes;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The subqueries of a statement that read tables or materialized views whose rows expire.
 *
 * <p>What such a subquery names, as in {@code turbine IN (SELECT ...)}, holds for all times. What
 * it leaves out, as in {@code time NOT IN (SELECT ...)}, may only have expired.
 */
record ExpiringSubqueries(Node rows, Node.Table source) {
  /** Whether a condition could choose a row just because a subquery no longer sees its like. */
  boolean mayChooseByAbsence() {
    return Nodes.any(rows, read -> expires(read) && !read.equals(source))
        && Nodes.any(rows, this::mayGainByExpiry);
  }

  /** Whether a step can give a value because rows have expired. Unknown steps can. */
  private boolean mayGainByExpiry(Node step) {
    return mayExpire(step)
        && switch (step) {
          case Node.Table _, Node.Shared _, Node.Union _ -> false;
          case Node.Let let -> let.recursion() != null;
          case Node.Filter filter -> !filter.conditions().stream().allMatch(this::onlyNames);
          case Node.Compute compute -> usesResult(List.copyOf(compute.values().values()));
          case Node.Join join -> mayGainByExpiry(join);
          case Node.Group distinct when distinct.isDistinct() -> false;
          // Over one table they only pick among its values. Over more they can compare, as EXCEPT
          // does.
          case Node.Group _, Node.Top _, Node.Window _ ->
              Nodes.any(step, ExpiringSubqueries::mixesRows);
          default -> true;
        };
  }

  private boolean mayGainByExpiry(Node.Join join) {
    Expression test = join.test();
    return !join.conditions().stream().allMatch(this::onlyNames)
        || (test != null && !onlyNames(test))
        || (test != null && usesResult(List.of(test)) && !testsRows(test, Nodes.of(join.right())))
        || switch (join.kind()) {
          case INNER -> summarizes(join.left()) || summarizes(join.right());
          case SEMI, MARK ->
              mayExpire(join.right())
                  && (!isEquality(test)
                      || (summarizes(join.right()) && !testsRows(test, Nodes.of(join.right()))));
          case SINGLE -> summarizes(join.right()) && !Nodes.any(join.left(), source::equals);
          case LEFT, NEAREST, ANTI -> mayExpire(join.right());
          case FULL -> true;
        };
  }

  /**
   * Whether each comparison has a column of the tested rows. If not, as in {@code 0 IN (SELECT
   * count(*) ...)}, it names nothing.
   */
  private boolean testsRows(@Nullable Expression test, Predicate<Expression.Column> isOfSubquery) {
    if (test instanceof Expression.Call both && both.operation() == Operation.AND) {
      return both.arguments().stream().allMatch(part -> testsRows(part, isOfSubquery));
    }
    return test != null
        && Expressions.columns(List.of(test)).stream()
            .anyMatch(column -> !isOfSubquery.test(column) && !isResultOf(column, _ -> true));
  }

  private static boolean mixesRows(Node node) {
    return node instanceof Node.Union || node instanceof Node.Shared || node instanceof Node.Join;
  }

  /** A count or a minimum changes as rows expire, and so can match more of another table. */
  private static boolean summarizes(Node rows) {
    return Nodes.any(
        rows,
        node ->
            mayExpire(node)
                && (node instanceof Node.Top
                    || node instanceof Node.Window
                    || node instanceof Node.Shared
                    || (node instanceof Node.Group group && !group.isDistinct())));
  }

  private boolean onlyNames(Expression condition) {
    if (condition instanceof Expression.Column verdict) {
      return !isResultOf(
          verdict, join -> join.kind() == Node.Kind.SINGLE && mayExpire(join.right()));
    }
    if (!(condition instanceof Expression.Call call) || !usesResult(call.arguments())) {
      return true;
    }
    return switch (call.operation()) {
      case AND, OR -> call.arguments().stream().allMatch(this::onlyNames);
      case EQUAL, IN, ANY ->
          call.arguments().stream().allMatch(this::isPlainOperand) && testsRows(call, _ -> false);
      default -> false;
    };
  }

  /** A result may be converted, but not tested or replaced, as by CASE or coalesce. */
  private boolean isPlainOperand(Expression operand) {
    return !usesResult(List.of(operand))
        || (operand.type() != ValueType.BOOLEAN
            && (!(operand instanceof Expression.Call call)
                || (call.arguments().size() == 1 && isPlainOperand(call.arguments().getFirst()))));
  }

  boolean usesResult(List<Expression> values) {
    return Expressions.columns(values).stream()
        .anyMatch(column -> isResultOf(column, join -> mayExpire(join.right())));
  }

  private boolean isResultOf(Expression.Column column, Predicate<Node.Join> subquery) {
    return Nodes.any(
        rows,
        node ->
            node instanceof Node.Join join
                && (join.kind() == Node.Kind.MARK
                    ? column.equals(join.mark())
                    : join.kind() == Node.Kind.SINGLE && givesAsValue(join.right(), column))
                && subquery.test(join));
  }

  private static boolean givesAsValue(Node subquery, Expression.Column column) {
    return subquery instanceof Node.Compute last
        ? last.values().containsKey(column)
        : Nodes.of(subquery).test(column);
  }

  private static boolean isEquality(@Nullable Expression test) {
    return test == null
        || (test instanceof Expression.Call call
            && (call.operation() == Operation.EQUAL
                || (call.operation() == Operation.AND
                    && call.arguments().stream().allMatch(ExpiringSubqueries::isEquality))));
  }

  private static boolean mayExpire(Node rows) {
    return Nodes.any(rows, read -> read instanceof Node.Shared || expires(read));
  }

  private static boolean expires(Node node) {
    return node instanceof Node.Table read
        && (read.schema().ttlNanos() != 0 || read.schema().expiredBefore() != Long.MIN_VALUE);
  }
}
