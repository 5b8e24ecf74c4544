package io.tallow.sql.plan;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.ValueType;
import io.tallow.model.scan.Aggregate;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/** An aggregate call. All but {@link Collected} skip null inputs. */
public sealed interface Reduction {
  List<Expression> inputs();

  ValueType type();

  Reduction withInputs(List<Expression> inputs);

  /** An aggregate that storage nodes can compute in parts, unless it is DISTINCT. */
  record Plain(Aggregate.Function function, List<Expression> inputs, boolean distinct)
      implements Reduction {
    public Aggregate toAggregate() {
      return new Aggregate(
          function,
          inputs.isEmpty() ? null : inputs.getFirst(),
          inputs.size() < 2 ? null : inputs.get(1));
    }

    @Override
    public ValueType type() {
      return toAggregate().resultType();
    }

    @Override
    public Plain withInputs(List<Expression> others) {
      return new Plain(function, others, distinct);
    }
  }

  /** An exact percentile of its one input. */
  record Percentile(
      List<Expression> inputs, double fraction, boolean continuous, boolean descending)
      implements Reduction {
    @Override
    public ValueType type() {
      return inputs.getFirst().type();
    }

    @Override
    public Percentile withInputs(List<Expression> others) {
      return new Percentile(others, fraction, continuous, descending);
    }
  }

  /** The most frequent value of its one input; among several, the first in the order. */
  record Mode(List<Expression> inputs, boolean descending) implements Reduction {
    @Override
    public ValueType type() {
      return inputs.getFirst().type();
    }

    @Override
    public Mode withInputs(List<Expression> others) {
      return new Mode(others, descending);
    }
  }

  /**
   * An array of values. The inputs are the value, whether to keep it, and then what to order by.
   *
   * @param order its columns are positions among the inputs
   */
  record Collected(List<Expression> inputs, List<Plan.SortKey> order, boolean distinct)
      implements Reduction {
    @Override
    public ValueType type() {
      return inputs.getFirst().type().array();
    }

    @Override
    public Collected withInputs(List<Expression> others) {
      return new Collected(others, order, distinct);
    }
  }

  /**
   * An aggregate that follows each series through time. The inputs are the value and the time, and
   * in a window then what tells the series apart.
   *
   * @param span says how the value runs between its samples
   * @param maxGap see {@link Aggregate#maxGap}
   * @param formerEnd see {@link io.tallow.model.scan.Weighing#formerEnd}
   * @param fillsGaps whether buckets without rows are wanted too
   * @param mayEnd whether a stale marker ends a series, which older storage nodes cannot do
   */
  record TimeWeighted(
      List<Expression> inputs,
      Aggregate.Function span,
      long maxGap,
      Gives gives,
      long now,
      @Nullable Long formerEnd,
      boolean fillsGaps,
      boolean mayEnd)
      implements Reduction {
    /** What the aggregate makes of its spans. */
    public enum Gives {
      /** See {@link io.tallow.model.scan.Span#amount}. */
      AMOUNT,
      /** The nanoseconds that count. */
      NANOS,
      /** The amount divided by those. */
      MEAN
    }

    /**
     * Whether a mean over no time is that of the samples. With a longest gap it is null, since any
     * number of samples may then lie too far apart to count.
     */
    public boolean takesInstants() {
      return maxGap == 0;
    }

    public Aggregate measure() {
      return new Aggregate(span, inputs.getFirst(), null, maxGap);
    }

    public Expression time() {
      return inputs.get(1);
    }

    public TimeWeighted at(long otherNow) {
      return new TimeWeighted(inputs, span, maxGap, gives, otherNow, formerEnd, fillsGaps, mayEnd);
    }

    public TimeWeighted shifted(LongUnaryOperator shift) {
      Long end = formerEnd == null ? null : shift.applyAsLong(formerEnd);
      return new TimeWeighted(
          inputs, span, maxGap, gives, shift.applyAsLong(now), end, fillsGaps, mayEnd);
    }

    public TimeWeighted fillingGaps() {
      return new TimeWeighted(inputs, span, maxGap, gives, now, formerEnd, true, mayEnd);
    }

    @Override
    public ValueType type() {
      return ValueType.DOUBLE;
    }

    @Override
    public TimeWeighted withInputs(List<Expression> others) {
      return new TimeWeighted(others, span, maxGap, gives, now, formerEnd, fillsGaps, mayEnd);
    }
  }

  /** The reductions as aggregates that need no more than a running state, or null if any does. */
  static @Nullable List<Aggregate> mergeable(List<Reduction> reductions) {
    List<Aggregate> aggregates = new ArrayList<>();
    for (Reduction reduction : reductions) {
      if (!(reduction instanceof Plain plain) || plain.distinct()) {
        return null;
      }
      aggregates.add(plain.toAggregate());
    }
    return aggregates;
  }

  /**
   * The reductions with a SAMPLE in the place of each percentile of doubles, or null if storage
   * nodes cannot compute the others.
   */
  static @Nullable List<Reduction> sampled(List<Reduction> reductions) {
    List<Reduction> sampled = new ArrayList<>(reductions);
    sampled.replaceAll(each ->
        each instanceof Percentile && each.type() == ValueType.DOUBLE
            ? new Plain(Aggregate.Function.SAMPLE, each.inputs(), false)
            : each);
    return mergeable(sampled) == null ? null : sampled;
  }
}
