package io.tallow.model.scan;

import static java.util.Objects.requireNonNull;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Vector;
import java.math.BigInteger;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How an aggregate is stored in a rollup, and how it follows from several stored buckets.
 *
 * <p>A bucket holds finished values, so that it can be read as an ordinary row. An average is thus
 * stored as two <em>parts</em>, a sum and a count. The average of many buckets follows from two
 * <em>totals</em>: the sum of those sums, and the sum of those counts.
 */
public final class RollupParts {
  private RollupParts() {}

  /** Returns the parts of an aggregate, or null if it has none of a fixed size. */
  public static @Nullable List<Aggregate> of(Aggregate whole) {
    ValueType type = whole.resultType();
    if (type.storage() == ValueType.Storage.TEXTS
        && type != ValueType.TEXT
        && type != ValueType.NUMERIC) {
      return null;
    }
    Expression input = whole.input();
    return switch (whole.function()) {
      case COUNT, SUM, SUM_OF_SQUARES, MIN, MAX, BIT_AND, BIT_OR, BIT_XOR, SECONDS_WITH_ROWS ->
          List.of(whole);
      case AVG ->
          List.of(call(Aggregate.Function.SUM, input), call(Aggregate.Function.COUNT, input));
      case VAR_SAMP, VAR_POP ->
          List.of(
              call(Aggregate.Function.VAR_POP, input),
              call(Aggregate.Function.COUNT, input),
              call(Aggregate.Function.SUM, input));
      case FIRST, LAST -> {
        Expression time = unlessNull(requireNonNull(input), requireNonNull(whole.order()));
        yield List.of(whole, new Aggregate(whole.function(), time, whole.order()));
      }
      default -> null;
    };
  }

  /** Returns the totals of an aggregate, given the columns that hold its parts. */
  public static List<Aggregate> totalsOf(Aggregate whole, List<? extends Expression> parts) {
    Expression first = parts.getFirst();
    return switch (whole.function()) {
      case COUNT, SUM, SUM_OF_SQUARES, AVG ->
          parts.stream().map(part -> call(Aggregate.Function.SUM, part)).toList();
      case FIRST, LAST -> List.of(new Aggregate(whole.function(), first, parts.get(1)));
      case SECONDS_WITH_ROWS -> List.of(call(Aggregate.Function.BIT_OR, first));
      // The squares within the buckets, their count, and the squares between the buckets.
      case VAR_SAMP, VAR_POP -> {
        Expression count = Expression.Call.of(Operation.CAST, ValueType.DOUBLE, parts.get(1));
        Expression mean =
            unlessNull(
                first, Expression.Call.of(Operation.DIVIDE, ValueType.DOUBLE, parts.get(2), count));
        yield List.of(
            call(
                Aggregate.Function.SUM,
                Expression.Call.of(Operation.MULTIPLY, ValueType.DOUBLE, first, count)),
            call(Aggregate.Function.SUM, parts.get(1)),
            new Aggregate(Aggregate.Function.WEIGHTED_SQUARES, mean, parts.get(1)));
      }
      default -> List.of(call(whole.function(), first));
    };
  }

  private static Aggregate call(Aggregate.Function function, @Nullable Expression input) {
    return new Aggregate(function, input, null);
  }

  private static Expression unlessNull(Expression tested, Expression value) {
    return Expression.Call.of(
        Operation.CASE,
        value.type(),
        Expression.Call.of(Operation.IS_NULL, ValueType.BOOLEAN, tested),
        Expression.Constant.nullOf(value.type()),
        value);
  }

  /**
   * Turns the states of an aggregate's totals into its own, which can be merged with that of raw
   * rows.
   */
  static ScanResult.State stateOf(
      Aggregate whole, List<Aggregate> totals, List<ScanResult.State> states, int groups) {
    Accumulator own = Accumulator.of(whole);
    if (own instanceof ChoiceAccumulator || own instanceof BitAccumulator) {
      return states.getFirst();
    }
    own.reserve(groups);
    Accumulator ofFirst = Accumulator.of(totals.getFirst());
    long[] first = states.getFirst().cells();
    Vector sums =
        ofFirst instanceof PackedSumAccumulator ? ofFirst.finish(states.getFirst(), groups) : null;
    for (int group = 0; group < groups; group++) {
      int cell = group * own.width;
      if (first[group * ofFirst.width] == 0) {
        continue;
      }
      // A sum needs its count only to tell that there is a value.
      own.cells[cell] = states.size() > 1 ? countAt(states.get(1), group) : 1;
      switch (own) {
        case CountAccumulator _ -> own.cells[cell] = countAt(states.getFirst(), group);
        case SecondsAccumulator _ -> own.cells[cell] = first[group * ofFirst.width + 1];
        case VarianceAccumulator _ -> {
          long[] between = states.get(2).cells();
          own.cells[cell + 1] = between[cell + 1];
          own.cells[cell + 2] =
              Accumulator.toBits(
                  Accumulator.toDouble(between[cell + 2])
                      + Accumulator.toDouble(first[group * 2 + 1]));
        }
        case IntegerSumAccumulator _ when sums instanceof Vector.Texts texts -> {
          BigInteger sum = new BigInteger(texts.get(group));
          for (int word = 1; word < own.width; word++) {
            own.cells[cell + word] = sum.shiftRight(Long.SIZE * (own.width - 1 - word)).longValue();
          }
        }
        default -> System.arraycopy(first, cell + 1, own.cells, cell + 1, own.width - 1);
      }
    }
    return own.state(groups);
  }

  /** Returns the low word of a sum of counts. */
  private static long countAt(ScanResult.State sums, int group) {
    return sums.cells()[group * 3 + 2];
  }
}
