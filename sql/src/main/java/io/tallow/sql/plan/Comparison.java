package io.tallow.sql.plan;

import static java.util.Objects.requireNonNull;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Operation;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A condition of the form {@code left = right}, or with one of the four inequalities. */
public record Comparison(Expression left, Operation operation, Expression right) {
  private static final Map<Operation, Operation> FLIPPED =
      Map.of(
          Operation.EQUAL, Operation.EQUAL,
          Operation.LESS, Operation.GREATER,
          Operation.LESS_OR_EQUAL, Operation.GREATER_OR_EQUAL,
          Operation.GREATER, Operation.LESS,
          Operation.GREATER_OR_EQUAL, Operation.LESS_OR_EQUAL);

  /** Returns null for any other condition. */
  public static @Nullable Comparison of(Expression condition) {
    return condition instanceof Expression.Call call && FLIPPED.containsKey(call.operation())
        ? new Comparison(call.argument(0), call.operation(), call.argument(1))
        : null;
  }

  /**
   * The comparison turned so that its left reads only the chosen columns, and its right some others
   * and none of those. Returns null if it cannot be.
   */
  public static @Nullable Comparison across(Expression condition, Predicate<Column> chosen) {
    Comparison comparison = of(condition);
    if (comparison == null || comparison.separates(chosen)) {
      return comparison;
    }
    return comparison.flipped().separates(chosen) ? comparison.flipped() : null;
  }

  private boolean separates(Predicate<Column> chosen) {
    return Expressions.reads(left, chosen)
        && !Expressions.reads(left, chosen.negate())
        && Expressions.reads(right, chosen.negate())
        && !Expressions.reads(right, chosen);
  }

  public Comparison flipped() {
    return new Comparison(
        /* left= */ right, requireNonNull(FLIPPED.get(operation)), /* right= */ left);
  }

  public List<Comparison> bothWays() {
    return List.of(this, flipped());
  }

  /** What it would be as an exact comparison. Only for judging its shape, since rows can differ. */
  public Comparison uncut() {
    return new Comparison(Microseconds.uncut(left), operation, Microseconds.uncut(right));
  }

  /** The same inequality, with the time itself on its left where it had that time's microsecond. */
  public Comparison solved() {
    if (isEquality() || !Microseconds.isCut(left) || !Microseconds.isWhole(right)) {
      return this;
    }
    return new Comparison(
        Microseconds.uncut(left),
        operation,
        Microseconds.reachesEnd(operation) ? Microseconds.endOf(right) : right);
  }

  public boolean isEquality() {
    return operation == Operation.EQUAL;
  }

  /** Whether the right is an upper bound of the left, other than by equality. */
  public boolean isBelow() {
    return operation == Operation.LESS || operation == Operation.LESS_OR_EQUAL;
  }

  public boolean isStrict() {
    return operation == Operation.LESS || operation == Operation.GREATER;
  }

  public Expression toExpression() {
    return Expressions.test(operation, left, right);
  }
}
