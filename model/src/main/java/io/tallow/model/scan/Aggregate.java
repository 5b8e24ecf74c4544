package io.tallow.model.scan;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.ValueType;
import org.jspecify.annotations.Nullable;

/**
 * One aggregate call. All skip null inputs.
 *
 * @param input null for {@code count(*)}
 * @param order the time that FIRST and LAST go by, and null for the others
 */
public record Aggregate(Function function, @Nullable Expression input, @Nullable Expression order) {
  /** The functions whose partial results can be merged. */
  public enum Function {
    COUNT,
    SUM,
    AVG,
    MIN,
    MAX,
    /** Among equal times the least value wins, so the answer does not depend on the plan. */
    FIRST,
    /** Among equal times the greatest value wins. */
    LAST,
    VAR_SAMP,
    VAR_POP
  }

  public ValueType inputType() {
    return input == null ? ValueType.BIGINT : input.type();
  }

  public ValueType resultType() {
    return switch (function) {
      case COUNT -> ValueType.BIGINT;
      case AVG -> inputType() == ValueType.INTERVAL ? ValueType.INTERVAL : ValueType.DOUBLE;
      case VAR_SAMP, VAR_POP -> ValueType.DOUBLE;
      case SUM, MIN, MAX, FIRST, LAST -> inputType();
    };
  }
}
