package io.tallow.sql.weighted;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Node.Edge;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

/** Holds the branches of a union to one range. Their subqueries are compared once they have run. */
final class EqualRanges {
  private EqualRanges() {}

  static List<Edge> of(List<Edge> one, List<Edge> other) {
    if (Set.copyOf(one).equals(Set.copyOf(other))) {
      return one;
    }
    Refusal.UNEVEN_UNION.throwIf(one.size() != other.size());
    List<Edge> partners = sorted(other);
    List<Edge> range = new ArrayList<>();
    for (Edge edge : sorted(one)) {
      Edge partner = partners.get(range.size());
      Refusal.UNEVEN_UNION.throwIf(
          edge.operation() != partner.operation() || !edge.shownBy().equals(partner.shownBy()));
      range.add(edge.with(edge.operation(), same(edge.value(), partner.value()), false));
    }
    return range;
  }

  private static List<Edge> sorted(List<Edge> edges) {
    return edges.stream().sorted(Comparator.comparing(Edge::operation)).toList();
  }

  private static Expression same(Expression one, Expression other) {
    if (one.equals(other)) {
      return one;
    }
    Refusal.UNEVEN_UNION.throwIf(Expressions.columns(List.of(one, other)).isEmpty());
    Expression agree =
        Expressions.test(
            Operation.OR,
            Expressions.test(Operation.EQUAL, one, other),
            Expressions.test(
                Operation.AND,
                Expressions.test(Operation.IS_NULL, one),
                Expressions.test(Operation.IS_NULL, other)));
    Expression refusal =
        Expression.Call.of(
            Operation.CAST,
            one.type(),
            Expressions.failing(Refusal.UNEVEN_UNION.error()),
            Constant.of("Z"));
    return Expression.Call.of(Operation.CASE, one.type(), agree, one, refusal);
  }
}
