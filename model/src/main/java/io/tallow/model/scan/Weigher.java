package io.tallow.model.scan;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Rows;
import io.tallow.model.expression.Vector;
import io.tallow.model.memory.Scratch;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Does the arithmetic of the time-weighted aggregates. It takes each series' spans oldest first,
 * fills the time between them, and cuts that time at the edges of the range and of its buckets.
 *
 * <p>It gives rows that ordinary sums can finish. Each repeats a source row, which holds whatever
 * the groups' keys need, and adds the columns that are named here.
 */
public final class Weigher {
  /** The start of the bucket. */
  public static final int TIME = 0;

  /** True where a row lies in the bucket, and else null. */
  public static final int HAS_ROW = 1;

  private static final int MEASURES = 2;
  private static final int BATCH_ROWS = 1024;

  /** The doubles that each measure adds. They are null where it has no value. */
  public enum Part {
    /** See {@link Span#amount}. */
    AMOUNT,
    NANOS,
    /** A value in the bucket, which is the mean where no time passes. */
    SAMPLE;

    private static final int COUNT = 3;

    /** Its place among the added columns. */
    @SuppressWarnings("EnumOrdinal") // The constants are in the order of the columns.
    public int of(int measure) {
      return MEASURES + measure * COUNT + ordinal();
    }
  }

  private final Weighing range;
  private final List<Aggregate> measures;
  private final List<Vector> sources;
  private final Consumer<Rows> receiver;
  private final @Nullable Span[] previous;
  private final int[] previousSource;

  private final int[] sourceOfRow = new int[BATCH_ROWS];
  private final long[] times = new long[BATCH_ROWS];
  private final double[][] values;
  private final boolean[][] nulls;
  private int size;
  private long latestBucket;

  public Weigher(
      Weighing range, List<Aggregate> measures, List<Vector> sources, Consumer<Rows> receiver) {
    this.range = range;
    latestBucket = range.bucketOf(0);
    this.measures = measures;
    this.sources = sources;
    this.receiver = receiver;
    previous = new Span[measures.size()];
    previousSource = new int[measures.size()];
    int width = Part.AMOUNT.of(measures.size());
    Scratch.charge(width * (Double.BYTES + 1L) * BATCH_ROWS);
    values = new double[width][BATCH_ROWS];
    nulls = new boolean[width][BATCH_ROWS];
  }

  /** Notes a row of the range. */
  public void addRow(int source, long time) {
    nulls[HAS_ROW][rowOf(source, bucketOf(time))] = false;
  }

  /** A row without a time, from an outer join, lies in no bucket. */
  public void addRowWithoutTime(int source) {
    int row = newRow(source, 0);
    nulls[TIME][row] = true;
    nulls[HAS_ROW][row] = false;
  }

  /** Most times lie in the bucket of the time before, which needs no division. */
  private long bucketOf(long time) {
    if (range.bucket() == null) {
      return 0;
    }
    long width = range.bucket().width();
    if (!BucketRuns.within(time, latestBucket, width) || time < latestBucket) {
      latestBucket = range.bucketOf(time);
    }
    return latestBucket;
  }

  /** Takes the series' next span, which lies in one bucket of the range or wholly outside it. */
  public void add(int measure, int source, Span span) {
    Aggregate of = measures.get(measure);
    Span before = previous[measure];
    double amount = span.amount();
    if (before != null) {
      fill(measure, before, span.firstTime(), span.firstValue(), false);
      if (of.function() == Aggregate.Function.COUNTER_SPAN) {
        amount += Span.between(of, 0, before.lastValue(), span.firstValue());
      }
    }
    long sample = Span.isEnd(of, span.firstValue()) ? span.lastValue() : span.firstValue();
    if (range.contains(span.firstTime()) && (span.covered() != 0 || !Span.isEnd(of, sample))) {
      put(
          measure,
          rowOf(source, bucketOf(span.firstTime())),
          amount,
          Span.unsigned(span.covered()),
          Accumulator.toDouble(sample));
    }
    previous[measure] = span;
    previousSource[measure] = source;
  }

  /** Lets each last value hold, unless its measure needs a later sample. */
  public void endSeries() {
    for (int measure = 0; measure < previous.length; measure++) {
      Span last = previous[measure];
      if (last != null && measures.get(measure).function() != Aggregate.Function.LINEAR_SPAN) {
        fill(measure, last, range.now(), last.lastValue(), true);
      }
      previous[measure] = null;
    }
  }

  /** Shares the time after a span's last sample among the buckets. */
  private void fill(int measure, Span span, long until, long endValue, boolean includesEnd) {
    Aggregate of = measures.get(measure);
    Aggregate.Function function = of.function();
    if (Span.isEnd(of, span.lastValue())) {
      return;
    }
    long end =
        until < span.lastTime()
            ? until
            : span.lastTime()
                + Span.covered(of, span.lastTime(), span.lastValue(), until, endValue);
    long last = Math.min(includesEnd && end == until ? end : end - 1, range.last());
    long to = range.to();
    if (range.formerEnd() != null && (includesEnd || until > range.last())) {
      // No sample of the range follows, so more would be added by time alone.
      to = Math.min(to, range.formerEnd());
      last = Math.min(last, to - 1);
    }
    if (last < range.first() || end == Long.MIN_VALUE) {
      return;
    }
    double value = Accumulator.toDouble(span.lastValue());
    double rise = Accumulator.toDouble(endValue) - value;
    double length = Span.distance(span.lastTime(), end);
    for (long start = range.nextWanted(Math.max(span.lastTime(), range.from())); start <= last; ) {
      long bucket = bucketOf(Math.max(start, range.first()));
      long edge = range.endOfBucket(bucket);
      double nanos = Span.distance(start, Math.min(edge, Math.min(end, to)));
      double mean =
          switch (function) {
            case HELD_SPAN -> value;
            case LINEAR_SPAN ->
                value + rise * ((Span.distance(span.lastTime(), start) + nanos / 2) / length);
            default -> 0;
          };
      put(
          measure,
          rowOf(previousSource[measure], bucket),
          nanos == 0 ? 0 : mean * nanos,
          nanos,
          mean);
      start = range.nextWanted(edge);
    }
  }

  private void put(int measure, int row, double amount, double nanos, double sample) {
    int amounts = Part.AMOUNT.of(measure);
    int lengths = Part.NANOS.of(measure);
    int samples = Part.SAMPLE.of(measure);
    boolean isFirst = nulls[amounts][row];
    values[amounts][row] = isFirst ? amount : values[amounts][row] + amount;
    values[lengths][row] = isFirst ? nanos : values[lengths][row] + nanos;
    values[samples][row] = sample;
    nulls[amounts][row] = false;
    nulls[lengths][row] = false;
    nulls[samples][row] = false;
  }

  /** The time between two spans mostly falls into their buckets, which are the last two rows. */
  private int rowOf(int source, long bucket) {
    for (int row = size - 1; row >= Math.max(0, size - 2); row--) {
      if (sourceOfRow[row] == source && times[row] == bucket) {
        return row;
      }
    }
    return newRow(source, bucket);
  }

  private int newRow(int source, long bucket) {
    if (size == BATCH_ROWS) {
      flush();
    }
    sourceOfRow[size] = source;
    times[size] = bucket;
    for (int column = 0; column < nulls.length; column++) {
      nulls[column][size] = column != TIME;
    }
    return size++;
  }

  /** Hands on the rows so far. The receiver must copy what it keeps. */
  public void flush() {
    int count = size;
    Scratch.work((long) count * values.length);
    receiver.accept(Rows.of(count, id -> column(id, count)));
    size = 0;
  }

  private Vector column(int id, int count) {
    int added = id - sources.size();
    if (added < 0) {
      return sources.get(id).take(Arrays.copyOf(sourceOfRow, count));
    }
    return switch (added) {
      case TIME -> new Vector.Longs(times, nulls[TIME], count);
      case HAS_ROW ->
          new Vector.Longs(
              ((Vector.Longs) Expression.Constant.TRUE.repeat(count)).values(),
              nulls[HAS_ROW],
              count);
      default -> new Vector.Doubles(values[added], nulls[added], count);
    };
  }
}
