package io.tallow.sql.weighted;

import static java.util.Objects.requireNonNull;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Call;
import io.tallow.model.expression.Expression.Column;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.Aggregate;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Node;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Tells which of a rollup's nulls are stale markers. An aggregate of the bare {@code value} is null
 * only in a bucket of markers. For any other, the rollup stores a <em>flag</em>: whether the bucket
 * has a marker that the aggregate would count in a plain query.
 *
 * <p>A rollup from before cluster version 7 has no flags. Its other values mostly settle the
 * question, and a bucket for which they do not is refused.
 *
 * @param value the table's column whose nulls are markers
 * @param isEven whether an expression has one value in all rows of a series' bucket
 */
public record StoredMarkers(Node.Table table, Column value, Predicate<Expression> isEven) {
  /** The flag for an aggregate of this input, or null if it needs none or can have none. */
  public @Nullable Aggregate flagOf(Expression input) {
    Expression test = input.equals(value) ? null : StaleMarkers.testInGroup(input, table, value);
    Expression flag = test == null ? Constant.FALSE : asFlag(test, value);
    return flag.equals(Constant.FALSE)
        ? null
        : new Aggregate(Aggregate.Function.MAX, table.inSchema(flag), null);
  }

  /** A test for a marker in the form that flags store, so that a plain query can use them. */
  static Expression asFlag(Expression test, Column value) {
    return both(Expressions.test(Operation.IS_NULL, value), atMarker(test, value));
  }

  /**
   * The condition that a stored aggregate is a marker.
   *
   * @param stored gives the rollup's column for an aggregate, if it has one
   */
  public Expression testOf(
      Column part, Expression input, Function<Aggregate, @Nullable Expression> stored) {
    Expression isNull = Expressions.test(Operation.IS_NULL, part);
    if (input.equals(value)) {
      return isNull;
    }
    Expression flags = flagsOf(input, stored);
    return both(isNull, flags != null ? flags : withoutFlag(input, keepsSamples(input), stored));
  }

  /**
   * A sample variance is null for one sample too, while none of its parts is. So it gets a test of
   * its own.
   *
   * @param count the rollup's count of the input
   * @param inAnyBucket turns a condition on a bucket into one on the view's row
   */
  public Expression sampleVariance(
      Expression variance,
      Expression input,
      Expression count,
      Function<Aggregate, @Nullable Expression> stored,
      UnaryOperator<Expression> inAnyBucket) {
    Expression hasNull = Expressions.test(Operation.GREATER, rowsOf(stored), count);
    Expression hasMarker = input.equals(value) ? hasNull : flagsOf(input, stored);
    if (hasMarker == null) {
      hasMarker =
          both(
              isNullAtMarker(input) ? hasNull : Constant.TRUE,
              withoutFlag(input, both(hasNull, keepsSamples(input)), stored));
    }
    Expression test =
        both(Expressions.test(Operation.LESS, count, Constant.of(ValueType.BIGINT, 2)), hasMarker);
    return withOwnMarkers(variance, inAnyBucket.apply(test));
  }

  private @Nullable Expression flagsOf(
      Expression input, Function<Aggregate, @Nullable Expression> stored) {
    Aggregate flag = flagOf(input);
    return flag == null ? null : stored.apply(flag);
  }

  private static Expression rowsOf(Function<Aggregate, @Nullable Expression> stored) {
    return requireNonNull(stored.apply(new Aggregate(Aggregate.Function.COUNT, null, null)));
  }

  private boolean isNullAtMarker(Expression input) {
    if (!(input instanceof Call call)) {
      return input.equals(value) || (input instanceof Constant constant && !constant.hasValue());
    }
    List<Expression> operands = call.arguments();
    return switch (call.operation()) {
      case IS_NULL, AND, OR, COALESCE, GREATEST, LEAST -> false;
      case CASE ->
          IntStream.range(0, operands.size())
              .filter(i -> i % 2 == 1 || i == operands.size() - 1)
              .allMatch(i -> isNullAtMarker(operands.get(i)));
      default -> operands.stream().anyMatch(this::isNullAtMarker);
    };
  }

  /**
   * For an aggregate whose stored parts do not say whether it is a marker.
   *
   * @param hasMarker whether any of the buckets of the view's row holds one of its own
   */
  public static Expression withOwnMarkers(Expression aggregate, Expression hasMarker) {
    Expression isNull = Expressions.test(Operation.IS_NULL, aggregate);
    return StaleMarkers.withOwnTest(
        aggregate, Expressions.test(Operation.CASE, isNull, hasMarker, Constant.FALSE));
  }

  /** Where {@code isSure} holds, the bucket has a marker, even if no count of samples says so. */
  private Expression withoutFlag(
      Expression input, Expression isSure, Function<Aggregate, @Nullable Expression> stored) {
    Expression counts = countsMarker(input);
    Expression unknown = Refusal.UNCLEAR_BUCKET.asTest();
    Expression samples =
        stored.apply(new Aggregate(Aggregate.Function.COUNT, table.inSchema(value), null));
    Expression hasMarker =
        samples == null ? null : Expressions.test(Operation.GREATER, rowsOf(stored), samples);
    if (counts == null || !isEven.test(counts)) {
      return hasMarker == null ? unknown : both(hasMarker, unknown);
    }
    return both(
        counts,
        hasMarker != null
            ? hasMarker
            : Expressions.test(Operation.CASE, isSure, Constant.TRUE, unknown));
  }

  /** Whether a marker counts, by its tags and time. Null if those do not say. */
  private @Nullable Expression countsMarker(Expression input) {
    Expression test = StaleMarkers.testInGroup(input, table, value);
    return test == null ? null : atMarker(test, value);
  }

  /** Whether a condition of WHERE lets no marker through. */
  public boolean dropsAll(Expression condition) {
    return isNever(atMarker(condition, value));
  }

  private static Expression atMarker(Expression test, Column value) {
    Expression known =
        Expressions.replace(
            StaleMarkers.unlabelled(test), Map.of(value, Constant.nullOf(value.type())));
    return isNever(known) ? Constant.FALSE : known;
  }

  private static boolean isNever(Expression test) {
    if (!(test instanceof Call call)) {
      return test instanceof Constant && !test.equals(Constant.TRUE);
    }
    List<Expression> operands = call.arguments();
    return switch (call.operation()) {
      case AND -> operands.stream().anyMatch(StoredMarkers::isNever);
      case OR -> operands.stream().allMatch(StoredMarkers::isNever);
      case CASE ->
          operands.size() == 3
              && (isNever(operands.get(0)) || isNever(operands.get(1)))
              && isNever(operands.get(2));
      default -> false;
    };
  }

  /** A condition on the bucket under which every sample gives the input a value. */
  private Expression keepsSamples(Expression input) {
    if (isEven.test(input)) {
      return Expressions.isPresent(input);
    }
    List<Expression> operands = input.children();
    if (!(input instanceof Call call)) {
      return Constant.TRUE;
    }
    return switch (call.operation()) {
      case IS_NULL -> Constant.TRUE;
      case COALESCE, GREATEST, LEAST ->
          new Call(Operation.OR, Expressions.map(operands, this::keepsSamples), ValueType.BOOLEAN);
      case CASE -> keepsSamplesInBranches(operands);
      case AND, OR -> keepSamples(operands);
      default -> TimeTests.isTotal(call.operation()) ? keepSamples(operands) : Constant.FALSE;
    };
  }

  private Expression keepsSamplesInBranches(List<Expression> parts) {
    Expression keeps = keepsSamples(parts.getLast());
    for (int i = parts.size() - 3; i >= 0; i -= 2) {
      Expression ofResult = keepsSamples(parts.get(i + 1));
      keeps =
          isEven.test(parts.get(i))
              ? Expressions.test(Operation.CASE, parts.get(i), ofResult, keeps)
              : both(ofResult, keeps);
    }
    return keeps;
  }

  private Expression keepSamples(List<Expression> operands) {
    return requireNonNull(Expressions.all(Expressions.map(operands, this::keepsSamples)));
  }

  /** Never null, and the second is computed only where the first holds. */
  private static Expression both(Expression first, Expression second) {
    if (first.equals(Constant.FALSE) || second.equals(Constant.FALSE)) {
      return Constant.FALSE;
    }
    return second.equals(Constant.TRUE)
        ? first
        : Expressions.test(Operation.CASE, first, second, Constant.FALSE);
  }
}
