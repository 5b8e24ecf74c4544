package io.tallow.model.scan;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.expression.Evaluator;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Rows;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Vector;
import io.tallow.model.expression.VectorBuilder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** One aggregate's state for all groups: {@code width} cells each, of which the first counts. */
abstract sealed class Accumulator
    permits CountAccumulator,
        DoubleSumAccumulator,
        IntegerSumAccumulator,
        PackedSumAccumulator,
        CovarianceAccumulator,
        BitAccumulator,
        SecondsAccumulator,
        SketchAccumulator,
        SpanAccumulator,
        ListAccumulator,
        VarianceAccumulator,
        ChoiceAccumulator {
  final Aggregate aggregate;
  final ValueType inputType;
  long[] cells = {};
  @Nullable String[] texts = {};

  TextSize textSize = TextSize.NONE;

  final int width;
  private final boolean keepsText;

  Accumulator(Aggregate aggregate, int width) {
    this(aggregate, width, false);
  }

  Accumulator(Aggregate aggregate, int width, boolean keepsText) {
    this.aggregate = aggregate;
    this.inputType = aggregate.inputType();
    this.width = width;
    this.keepsText = keepsText;
  }

  static Accumulator of(Aggregate aggregate) {
    return switch (aggregate.function()) {
      case COUNT -> new CountAccumulator(aggregate);
      case SUM, AVG, SUM_OF_SQUARES ->
          switch (aggregate.inputType().storage()) {
            case DOUBLES -> new DoubleSumAccumulator(aggregate);
            case LONGS -> new IntegerSumAccumulator(aggregate);
            case TEXTS -> new PackedSumAccumulator(aggregate);
          };
      case SKETCH -> new SketchAccumulator(aggregate);
      case HELD_SPAN, LINEAR_SPAN, COUNTER_SPAN -> new SpanAccumulator(aggregate);
      case ALL_VALUES -> new ValuesAccumulator(aggregate);
      case SAMPLE -> new SampleAccumulator(aggregate);
      case BRACKET -> new BracketAccumulator(aggregate);
      case CO_MOMENT -> new CovarianceAccumulator(aggregate);
      case BIT_AND, BIT_OR, BIT_XOR -> new BitAccumulator(aggregate);
      case SECONDS_WITH_ROWS -> new SecondsAccumulator(aggregate);
      case MIN, MAX, FIRST, LAST -> new ChoiceAccumulator(aggregate);
      case VAR_SAMP, VAR_POP, WEIGHTED_SQUARES -> new VarianceAccumulator(aggregate);
    };
  }

  /** Adds a range of at least one sample, whose times are ascending, to one group. */
  abstract void add(int group, Samples samples, int from, int to);

  /** Adds the summary of at least one value, if summaries {@linkplain Summary#serves serve} it. */
  void add(int group, Summary summary) {
    throw new IllegalStateException(aggregate.function() + " needs the values");
  }

  /** Adds a group of another state, which has counted something. */
  abstract void merge(int group, ScanResult.State other, int otherGroup);

  abstract void finish(ScanResult.State state, int group, VectorBuilder results);

  void add(int[] groupOfRow, Rows rows) {
    Expression input = aggregate.input();
    Expression order = aggregate.order();
    Vector values = Evaluator.evaluate(input == null ? Expression.Constant.TRUE : input, rows);
    Vector times = order == null ? null : Evaluator.evaluate(order, rows);
    add(groupOfRow, values, times);
  }

  /**
   * Adds each value that is not null. An aggregate that takes times or a second input has its own.
   */
  void add(int[] groupOfRow, Vector values, @Nullable Vector times) {
    Samples all = Samples.withoutTimes(values);
    boolean[] nulls = values.nulls();
    for (int from = 0, to = 0; from < groupOfRow.length; from = to) {
      int group = groupOfRow[from];
      while (to < groupOfRow.length && groupOfRow[to] == group && (nulls == null || !nulls[to])) {
        to++;
      }
      if (to > from) {
        add(group, all, from, to);
      }
      while (nulls != null && to < groupOfRow.length && nulls[to]) {
        to++;
      }
    }
  }

  /**
   * Adds a range of the groups of another state. Each goes to the group that {@code ownGroups} has
   * at its number.
   */
  void mergeAll(int[] ownGroups, ScanResult.State other, int from, int to) {
    for (int i = from; i < to; i++) {
      if (other.cells()[i * width] > 0) {
        merge(ownGroups[i], other, i);
      }
    }
  }

  final Vector finish(ScanResult.State state, int groupCount) {
    VectorBuilder results = new VectorBuilder(aggregate.resultType(), groupCount);
    boolean nullIfEmpty = aggregate.function() != Aggregate.Function.COUNT;
    for (int group = 0; group < groupCount; group++) {
      if (nullIfEmpty && state.cells()[group * width] == 0) {
        results.addNull();
      } else {
        finish(state, group, results);
      }
    }
    return results.build();
  }

  final void reserve(int groupCount) {
    if (groupCount * width > cells.length) {
      cells = Arrays.copyOf(cells, Math.max(groupCount * width, cells.length * 2));
      texts = keepsText ? Arrays.copyOf(texts, cells.length / width) : texts;
    }
  }

  final void setText(int group, String text) {
    textSize = textSize.replacing(texts[group], text);
    texts[group] = text;
  }

  /** The memory that its groups take apart from their cells and texts. */
  long extraBytes() {
    return 0;
  }

  ScanResult.State state(int groupCount) {
    return new ScanResult.State(
        cells.length == groupCount * width ? cells : Arrays.copyOf(cells, groupCount * width),
        Arrays.copyOf(texts, keepsText ? groupCount : 0));
  }

  static TallowException overflow() {
    return new TallowException(ErrorCode.OUT_OF_RANGE, "value out of range: overflow");
  }

  static double toDouble(long bits) {
    return Double.longBitsToDouble(bits);
  }

  static long toBits(double value) {
    return Double.doubleToRawLongBits(value);
  }
}
