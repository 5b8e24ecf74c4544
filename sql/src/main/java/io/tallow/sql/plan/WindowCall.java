package io.tallow.sql.plan;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.Aggregate;
import io.tallow.model.scan.Frame;
import io.tallow.model.scan.WindowFunction;
import io.tallow.model.scan.WindowFunction.Kind;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A window function as it was bound.
 *
 * @param reduction given only for AGGREGATE, which has no other arguments
 */
public record WindowCall(
    Kind kind,
    List<Expression> arguments,
    boolean ignoreNulls,
    @Nullable Reduction reduction,
    Frame frame) {

  /** The arguments of the function, or of the aggregate. */
  public List<Expression> inputs() {
    return reduction == null ? arguments : reduction.inputs();
  }

  /** The inputs that may be the result: the first, and a default. */
  public List<Expression> values() {
    return kind == Kind.LAG || kind == Kind.LEAD
        ? List.of(arguments.getFirst(), arguments.getLast())
        : inputs().stream().limit(1).toList();
  }

  public WindowCall map(UnaryOperator<Expression> change) {
    return new WindowCall(
        kind,
        Expressions.map(arguments, change),
        ignoreNulls,
        reduction == null ? null : Expressions.map(reduction, change),
        frame.map(change));
  }

  /** Returns null for an aggregate that the gateway must compute anew for each frame. */
  public @Nullable WindowFunction toFunction() {
    return switch (reduction) {
      case null -> new WindowFunction(kind, arguments, ignoreNulls, null, frame);
      // Sketches are too large to keep one for each row.
      case Reduction.Plain plain
          when !plain.distinct() && plain.function() != Aggregate.Function.SKETCH ->
          new WindowFunction(kind, arguments, false, plain.toAggregate(), frame);
      case Reduction.Percentile wanted
          when wanted.type() == ValueType.DOUBLE && !wanted.descending() ->
          new WindowFunction(
              Kind.PERCENTILE,
              List.of(
                  wanted.inputs().getFirst(),
                  Constant.of(wanted.fraction()),
                  wanted.continuous() ? Constant.TRUE : Constant.FALSE),
              false,
              null,
              frame);
      default -> null;
    };
  }
}
