package io.tallow.model.scan;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.ValueType;
import io.tallow.model.version.Since;
import org.jspecify.annotations.Nullable;

/**
 * One aggregate call. All skip null inputs.
 *
 * @param input null for {@code count(*)}
 * @param order the time that FIRST, LAST and spans go by, or the second input of CO_MOMENT; else
 *     null
 * @param maxGap the most nanoseconds that a span's value runs from one sample on, or 0 for no limit
 */
public record Aggregate(
    Function function,
    @Nullable Expression input,
    @Nullable Expression order,
    @Since(6) long maxGap) {
  public Aggregate(Function function, @Nullable Expression input, @Nullable Expression order) {
    this(function, input, order, 0);
  }

  /** The same call over other expressions. */
  public Aggregate over(@Nullable Expression otherInput, @Nullable Expression otherOrder) {
    return new Aggregate(function, otherInput, otherOrder, maxGap);
  }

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
    VAR_POP,
    /** Of integers or numerics, exactly. */
    SUM_OF_SQUARES,
    /** The sum of the products of two doubles' distances from their means. */
    CO_MOMENT,
    BIT_AND,
    BIT_OR,
    BIT_XOR,
    /** A packed {@link io.tallow.model.expression.QuantileSketch} of doubles. */
    SKETCH,
    /** A {@link Span} of one series, whose value holds until the next sample. */
    @Since(5)
    HELD_SPAN,
    /** The same with straight lines between the samples. */
    @Since(5)
    LINEAR_SPAN,
    /** The same for a counter, which may be of integers too. */
    @Since(5)
    COUNTER_SPAN,
    /** All doubles, packed by {@link io.tallow.model.expression.Percentiles}. */
    @Since(5)
    ALL_VALUES,
    /**
     * Squared distances of doubles from their mean, each counted as often as its second input says.
     */
    @Since(5)
    WEIGHTED_SQUARES,
    /** A {@link Sample} of doubles. It is read from the state, and the result is null. */
    @Since(5)
    SAMPLE,
    /** The same for a {@link Bracket}, within the plan's {@link GroupBounds}. */
    @Since(5)
    BRACKET,
    /** Of times: a bit for each second of the minute in which there is one. */
    @Since(5)
    SECONDS_WITH_ROWS
  }

  public ValueType inputType() {
    return input == null ? ValueType.BIGINT : input.type();
  }

  public ValueType resultType() {
    return switch (function) {
      case COUNT, SECONDS_WITH_ROWS -> ValueType.BIGINT;
      case AVG -> inputType().isInteger() ? ValueType.NUMERIC : inputType();
      case SUM ->
          switch (inputType()) {
            case SMALLINT, INTEGER -> ValueType.BIGINT;
            case BIGINT, UNSIGNED -> ValueType.NUMERIC;
            default -> inputType();
          };
      case SKETCH, HELD_SPAN, LINEAR_SPAN, COUNTER_SPAN, ALL_VALUES, SAMPLE, BRACKET ->
          ValueType.TEXT;
      case SUM_OF_SQUARES -> ValueType.NUMERIC;
      case VAR_SAMP, VAR_POP, CO_MOMENT, WEIGHTED_SQUARES -> ValueType.DOUBLE;
      case MIN, MAX, FIRST, LAST, BIT_AND, BIT_OR, BIT_XOR -> inputType();
    };
  }
}
