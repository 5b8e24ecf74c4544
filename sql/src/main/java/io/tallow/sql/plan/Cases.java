package io.tallow.sql.plan;

import io.tallow.model.expression.Evaluator;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Tells whether a CASE has a branch for every value, as a tariff for night and day has. */
final class Cases {
  private Cases() {}

  /** Comparisons with constants change only at those, so it is enough to try each and its sides. */
  static boolean coverAll(List<Expression> conditions) {
    List<Comparison> steps = conditions.stream().flatMap(Cases::steps).toList();
    return !steps.isEmpty()
        && steps.stream()
            .allMatch(step ->
                IntStream.of(-1, 0, 1)
                    .allMatch(side ->
                        conditions.stream()
                            .map(each -> near(each, step, side))
                            .anyMatch(Cases::holds)));
  }

  private static Stream<Comparison> steps(Expression condition) {
    Comparison step = Comparison.of(condition);
    return step != null && step.right() instanceof Constant
        ? Stream.of(step)
        : condition.children().stream().flatMap(Cases::steps);
  }

  /** The condition where a step's operand is just below, at or just above its constant. */
  private static Expression near(Expression condition, Comparison step, int side) {
    Comparison test = Comparison.of(condition);
    if (test == null || !(test.right() instanceof Constant)) {
      return condition.mapChildren(each -> near(each, step, side));
    }
    if (!test.left().equals(step.left())) {
      return condition;
    }
    return holds(Expressions.test(Operation.EQUAL, step.right(), test.right()))
        ? Expressions.test(
            test.operation(), Constant.of(ValueType.BIGINT, side), Constant.of(ValueType.BIGINT, 0))
        : Expressions.test(test.operation(), step.right(), test.right());
  }

  private static boolean holds(Expression condition) {
    return !Expressions.reads(condition, _ -> true)
        && Evaluator.fold(condition).equals(Constant.TRUE);
  }
}
