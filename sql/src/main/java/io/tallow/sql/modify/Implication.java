package io.tallow.sql.modify;

import io.tallow.model.expression.Evaluator;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Call;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.sql.plan.Comparison;
import io.tallow.sql.plan.Expressions;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Compares two conditions that differ in their constants, without looking at any row. */
final class Implication {
  private Implication() {}

  /**
   * Whether {@code wide} is at least as true as {@code narrow} for every row. NULL ranks between
   * false and true, so that NOT simply reverses the order. False means only that it is not shown.
   */
  static boolean holds(Expression narrow, Expression wide) {
    if (narrow.equals(wide) || narrow.equals(Constant.FALSE) || wide.equals(Constant.TRUE)) {
      return true;
    }
    if (is(Operation.AND, wide)) {
      return wide.children().stream().allMatch(part -> holds(narrow, part));
    }
    if (is(Operation.OR, narrow)) {
      return narrow.children().stream().allMatch(part -> holds(part, wide));
    }
    if (is(Operation.NOT, narrow) && is(Operation.NOT, wide)) {
      return holds(/* narrow= */ operandOf(wide), /* wide= */ operandOf(narrow));
    }
    return (is(Operation.AND, narrow)
            && narrow.children().stream().anyMatch(part -> holds(part, wide)))
        || (is(Operation.OR, wide)
            && wide.children().stream().anyMatch(part -> holds(narrow, part)))
        || hasFewerChoices(narrow, wide)
        || hasTighterBound(narrow, wide);
  }

  private static boolean hasFewerChoices(Expression narrow, Expression wide) {
    return (is(Operation.IN, narrow) || is(Operation.EQUAL, narrow))
        && is(Operation.IN, wide)
        && operandOf(narrow).equals(operandOf(wide))
        && Set.copyOf(choicesOf(wide)).containsAll(choicesOf(narrow));
  }

  private static boolean hasTighterBound(Expression narrow, Expression wide) {
    Comparison tight = boundOf(narrow);
    Comparison loose = boundOf(wide);
    return tight != null
        && loose != null
        && tight.left().equals(loose.left())
        && tight.operation() == loose.operation()
        && tight.right().type() == loose.right().type()
        && Evaluator.fold(Expressions.test(tight.operation(), tight.right(), loose.right()))
            .equals(Constant.TRUE);
  }

  /** A comparison with a constant, which is then on its right. */
  private static @Nullable Comparison boundOf(Expression condition) {
    Comparison written = Comparison.of(condition);
    if (written == null || written.right() instanceof Constant) {
      return written;
    }
    return written.left() instanceof Constant ? written.flipped() : null;
  }

  private static boolean is(Operation operation, Expression condition) {
    return condition instanceof Call call && call.operation() == operation;
  }

  private static Expression operandOf(Expression call) {
    return call.children().getFirst();
  }

  private static List<Expression> choicesOf(Expression call) {
    return call.children().subList(1, call.children().size());
  }
}
