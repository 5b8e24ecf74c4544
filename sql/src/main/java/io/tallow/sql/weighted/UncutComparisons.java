package io.tallow.sql.weighted;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.sql.plan.ColumnIds;
import io.tallow.sql.plan.Comparison;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Microseconds;
import io.tallow.sql.plan.Node;
import io.tallow.sql.plan.Nodes;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Lets a rewrite that judges conditions by their shape, as {@link Weighings} does, read a
 * PostgreSQL client's comparisons as they were written. Every comparison of two times that are not
 * constant is by the microsecond for such a client, so the cuts can be taken off and put back.
 */
final class UncutComparisons {
  private UncutComparisons() {}

  static Node around(Node tree, ColumnIds ids, UnaryOperator<Node> rewrite) {
    if (!ids.widensTimes()) {
      return rewrite.apply(tree);
    }
    Node rewritten = rewrite.apply(Nodes.mapExpressions(tree, UncutComparisons::uncut));
    return Nodes.upwards(
        Nodes.mapExpressions(rewritten, UncutComparisons::cut),
        step -> step instanceof Node.Weigh weigh ? withCutEdges(weigh) : step);
  }

  private static Expression uncut(Expression value) {
    Expression whole = value.mapChildren(UncutComparisons::uncut);
    if (comparesVaryingTimes(whole)) {
      return whole.mapChildren(Microseconds::uncut);
    }
    Comparison bound = Comparison.of(whole);
    return bound != null && bound.right() instanceof Constant
        ? bound.solved().toExpression()
        : whole;
  }

  private static Expression cut(Expression value) {
    Expression whole = value.mapChildren(UncutComparisons::cut);
    return comparesVaryingTimes(whole) ? whole.mapChildren(Microseconds::cut) : whole;
  }

  private static boolean comparesVaryingTimes(Expression value) {
    return value instanceof Expression.Call call
        && (call.operation() == Operation.NOT_EQUAL || Comparison.of(call) != null)
        && call.arguments().stream().allMatch(UncutComparisons::isVaryingTime);
  }

  private static boolean isVaryingTime(Expression value) {
    return value.type().isTimestamp() && Expressions.reads(value, _ -> true);
  }

  private static Node withCutEdges(Node.Weigh weigh) {
    return new Node.Weigh(
        weigh.input(),
        weigh.series(),
        weigh.range().stream().flatMap(UncutComparisons::byMicrosecond).toList(),
        weigh.ends().stream().flatMap(UncutComparisons::byMicrosecond).toList(),
        weigh.bucket(),
        weigh.keys(),
        weigh.reductions());
  }

  private static Stream<Node.Edge> byMicrosecond(Node.Edge edge) {
    if (!isVaryingTime(edge.value())) {
      return Stream.of(edge);
    }
    Expression start = Microseconds.cut(edge.value());
    List<Operation> sides =
        edge.operation() == Operation.EQUAL
            ? List.of(Operation.GREATER_OR_EQUAL, Operation.LESS_OR_EQUAL)
            : List.of(edge.operation());
    return sides.stream()
        .map(side ->
            Microseconds.reachesEnd(side)
                ? edge.with(side, Microseconds.endOf(start), true)
                : edge.with(side, start, false));
  }
}
