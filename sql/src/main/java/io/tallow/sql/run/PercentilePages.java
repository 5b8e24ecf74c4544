package io.tallow.sql.run;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Percentiles;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Vector;
import io.tallow.model.expression.VectorBuilder;
import io.tallow.model.memory.Scratch;
import io.tallow.model.scan.Aggregate;
import io.tallow.model.scan.Bracket;
import io.tallow.model.scan.GroupBounds;
import io.tallow.model.scan.Sample;
import io.tallow.model.scan.ScanPlan;
import io.tallow.sql.api.Page;
import io.tallow.sql.api.Pages;
import io.tallow.sql.plan.Plan;
import io.tallow.sql.plan.Reduction;
import io.tallow.sql.plan.Refiltering;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds exact percentiles of groups that span series, without bringing their values here.
 *
 * <p>A first scan takes a random sample of each group, which settles the small groups. For each
 * other group, the sample gives two bounds that very likely enclose the percentile. A second scan
 * counts the values outside those bounds and returns the few inside. Its answer alone shows whether
 * the percentile is among them, so writes between the scans do no harm. If it is not, or if too
 * many values would come at once, the group waits for a further scan. Each scan gives one page.
 */
final class PercentilePages implements Pages {
  /**
   * About how many values one scan brings back, which a small storage node must be able to hold.
   */
  private static final long MOST_VALUES_IN_A_SCAN = 4 << 20;

  /** About one query in so many needs a third scan through bad luck. */
  private static final double QUERIES_PER_MISS = 100;

  private static final int WIDENING = 4;

  private final Execution execution;
  private final Plan.Percentiles plan;
  private final ScanPlan.Groups groups;
  private final int keyCount;
  private final List<Wanted> wanted = new ArrayList<>();
  private final BitSet pending = new BitSet();
  private List<Vector> keys = List.of();
  private int size;

  /** By group, how many standard deviations of the sample its bounds lie from the percentile. */
  private double[] margins = {};

  private long sampledValues;
  private long mostValues;
  private long valuesAsked;
  private boolean hasTakenNewGroups;
  private Pages next = this::sample;

  /** One percentile, and its bounds in the scan that is under way. */
  private final class Wanted {
    final int column;
    final Reduction.Percentile percentile;
    @Nullable Sample[] samples = {};
    GroupBounds.Range range = new GroupBounds.Range(new long[0], new long[0]);

    Wanted(int column, Reduction.Percentile percentile) {
      this.column = column;
      this.percentile = percentile;
    }

    double position(long count) {
      return Percentiles.position(count, percentile.fraction(), percentile.continuous());
    }

    double valueAmong(long count, LongUnaryOperator keyAt) {
      return Percentiles.at(position(count), rank -> keyAt.applyAsLong(ascending(count, rank)));
    }

    long ascending(long count, long rank) {
      return percentile.descending() ? count - 1 - rank : rank;
    }

    /** Returns about how many values lie between the bounds. */
    long setBounds(int group) {
      Sample sample = samples[group];
      int length = sample == null ? 0 : sample.keys().length;
      double share = percentile.descending() ? 1 - percentile.fraction() : percentile.fraction();
      double margin = margins[group] * (1 + Math.sqrt(length * share * (1 - share)));
      long low =
          sample == null
              ? Long.MIN_VALUE
              : sample.keyAt((long) Math.floor(length * share - margin));
      long high =
          sample == null ? Long.MAX_VALUE : sample.keyAt((long) Math.ceil(length * share + margin));
      range.lows()[group] = low;
      range.highs()[group] = high;
      long inside = 1;
      for (int i = 0; sample != null && i < length; i++) {
        inside += sample.keys()[i] > low && sample.keys()[i] < high ? 1 : 0;
      }
      return sample == null ? 0 : sample.count() * inside / (length + 1);
    }

    /** Returns false if the bounds have missed it. */
    boolean addFrom(Page found, int group, VectorBuilder values) {
      String packed = ((Vector.Texts) found.column(column)).values()[group];
      if (packed == null) {
        values.addNull();
        return true;
      }
      Bracket bracket = Bracket.unpack(packed);
      double position = position(bracket.count());
      boolean isHeld =
          bracket.holds(ascending(bracket.count(), (long) position))
              && bracket.holds(ascending(bracket.count(), (long) Math.ceil(position)));
      long low = group < size ? range.lows()[group] : Long.MIN_VALUE;
      long high = group < size ? range.highs()[group] : Long.MAX_VALUE;
      values.addDouble(valueAmong(bracket.count(), rank -> bracket.keyAt(rank, low, high)));
      return isHeld;
    }
  }

  private PercentilePages(Execution execution, Plan.Percentiles plan) {
    this.execution = execution;
    this.plan = plan;
    groups = (ScanPlan.Groups) plan.samples().scan().output();
    keyCount = groups.keys().size();
    mostValues = Math.min(MOST_VALUES_IN_A_SCAN, execution.mostHeld() / 2);
    for (int i = 0; i < plan.reductions().size(); i++) {
      if (plan.reductions().get(i) instanceof Reduction.Percentile percentile) {
        wanted.add(new Wanted(keyCount + i, percentile));
      }
    }
  }

  static Pages of(Execution execution, Plan.Percentiles plan) {
    // Rows that wait in a block or a batch are known only here.
    return execution.pagesOf(plan.samples()) instanceof ScanPages
        ? execution.freeingAtEnd(new PercentilePages(execution, plan))
        : new Steps(execution).pages(plan.onGateway());
  }

  @Override
  public CompletableFuture<Page> next() {
    return next.next();
  }

  private CompletableFuture<Page> scan(List<Aggregate> aggregates, @Nullable GroupBounds bounds) {
    var output = new ScanPlan.Groups(groups.keys(), aggregates, groups.maxGroups(), null, bounds);
    return new ScanPages(
            execution, new Plan.Scan(plan.samples().table(), plan.samples().scan().giving(output)))
        .next();
  }

  private CompletableFuture<Page> sample() {
    // Several percentiles of one input share a sample.
    List<Aggregate> distinct = groups.aggregates().stream().distinct().toList();
    return scan(distinct, null)
        .thenCompose(found ->
            execution.work(
                HeldRows.valuesIn(found) * wanted.size(), () -> takeSamples(found, distinct)))
        .exceptionallyCompose(failure -> {
          if (!ScanPages.isTooLarge(failure) || Scratch.isTooSlow(failure)) {
            return failedFuture(failure);
          }
          next = new Steps(execution).pages(inLessMemory());
          return next();
        });
  }

  /** Groups by a bucket of the time are taken in two halves, which together read each row once. */
  private Plan inLessMemory() {
    ScanPlan all = plan.samples().scan();
    long last = Math.min(all.maxTime(), execution.backend().wallNanos());
    for (Expression key : groups.keys()) {
      if (key instanceof Expression.Bucket bucket
          && bucket.input() instanceof Expression.Column time
          && time.id() == all.table().timeColumnId()
          && all.minTime() > Long.MIN_VALUE
          && bucket.floor(last) > all.minTime()) {
        long middle = bucket.floor(all.minTime() / 2 + last / 2);
        long cut = middle > all.minTime() ? middle : bucket.floor(last);
        return new Plan.Concatenate(
            plan.types(),
            List.of(() -> within(all.minTime(), cut - 1), () -> within(cut, all.maxTime())));
      }
    }
    return plan.onGateway();
  }

  private Plan within(long first, long last) {
    Function<Plan.Scan, Plan> narrowed =
        scan -> new Plan.Scan(scan.table(), scan.scan().within(first, last));
    return new Plan.Percentiles(
        (Plan.Scan) narrowed.apply(plan.samples()),
        plan.reductions(),
        (Plan.Group) Refiltering.withScan(plan.onGateway(), narrowed));
  }

  private Page takeSamples(Page found, List<Aggregate> distinct) {
    sampledValues = HeldRows.valuesIn(found);
    execution.keep(sampledValues);
    size = found.size();
    keys = List.copyOf(found.columns().subList(0, keyCount));
    List<Vector> columns = new ArrayList<>(keys);
    groups
        .aggregates()
        .forEach(each -> columns.add(found.column(keyCount + distinct.indexOf(each))));
    IdentityHashMap<Vector, @Nullable Sample[]> unpacked = new IdentityHashMap<>();
    for (Wanted each : wanted) {
      each.samples = unpacked.computeIfAbsent(columns.get(each.column), this::samplesIn);
      VectorBuilder values = new VectorBuilder(ValueType.DOUBLE, size);
      for (Sample sample : each.samples) {
        values.addValue(
            sample != null && sample.isWhole()
                ? (Object) each.valueAmong(sample.count(), sample::keyAt)
                : null);
      }
      columns.set(each.column, values.build());
    }
    margins = new double[size];
    Arrays.fill(
        margins,
        Math.sqrt(2 * Math.log(QUERIES_PER_MISS * wanted.size() * (1 + pending.cardinality()))));
    next = this::narrow;
    return new Page(columns, size, pending.isEmpty())
        .take(IntStream.range(0, size).filter(group -> !pending.get(group)).toArray());
  }

  private @Nullable Sample[] samplesIn(Vector packed) {
    @Nullable Sample[] samples = new Sample[size];
    for (int group = 0; group < size; group++) {
      Sample sample =
          packed.isNull(group) ? null : Sample.unpack(((Vector.Texts) packed).get(group));
      samples[group] = sample;
      if (sample != null && !sample.isWhole()) {
        pending.set(group);
      }
    }
    return samples;
  }

  private CompletableFuture<Page> narrow() {
    List<Aggregate> aggregates = new ArrayList<>(groups.aggregates());
    aggregates.replaceAll(each ->
        each.function() == Aggregate.Function.SAMPLE
            ? new Aggregate(Aggregate.Function.BRACKET, each.input(), null)
            : each);
    // A group may have lost all its rows since it was sampled.
    aggregates.add(new Aggregate(Aggregate.Function.COUNT, null, null));
    BitSet asked = new BitSet();
    return execution
        .work(sampledValues * wanted.size(), () -> boundsOf(asked))
        .thenCompose(bounds -> scan(aggregates, bounds))
        .handle((found, failure) -> {
          if (failure == null) {
            return execution.work(HeldRows.valuesIn(found), () -> takeBrackets(found, asked));
          }
          if (!ScanPages.isTooLarge(failure)
              || Scratch.isTooSlow(failure)
              || asked.cardinality() <= 1) {
            return CompletableFuture.<Page>failedFuture(failure);
          }
          mostValues = valuesAsked / WIDENING;
          return narrow();
        })
        .thenCompose(page -> page);
  }

  /**
   * Chooses the groups for the next scan. The others get equal bounds, between which nothing lies.
   */
  private GroupBounds boundsOf(BitSet asked) {
    wanted.forEach(each -> each.range = new GroupBounds.Range(new long[size], new long[size]));
    valuesAsked = 0;
    for (int group = pending.nextSetBit(0);
        group >= 0 && valuesAsked <= mostValues;
        group = pending.nextSetBit(group + 1)) {
      asked.set(group);
      for (Wanted each : wanted) {
        valuesAsked += 1 + each.setBounds(group);
      }
    }
    return new GroupBounds(keys, size, wanted.stream().map(each -> each.range).toList());
  }

  private Page takeBrackets(Page found, BitSet asked) {
    if (!hasTakenNewGroups) {
      hasTakenNewGroups = true;
      asked.set(size, found.size());
    }
    int[] rows = asked.stream().toArray();
    List<Vector> columns = new ArrayList<>(found.take(rows).columns());
    long[] counts = ((Vector.Longs) columns.removeLast()).values();
    BitSet missed = new BitSet();
    for (Wanted each : wanted) {
      VectorBuilder values = new VectorBuilder(ValueType.DOUBLE, rows.length);
      for (int group : rows) {
        if (!each.addFrom(found, group, values)) {
          missed.set(group);
        }
      }
      columns.set(each.column, values.build());
    }
    pending.andNot(asked);
    pending.or(missed);
    missed.stream().forEach(group -> margins[group] *= WIDENING);
    return new Page(columns, rows.length, pending.isEmpty())
        .take(
            IntStream.range(0, rows.length)
                .filter(i -> !missed.get(rows[i]) && (counts[i] > 0 || keyCount == 0))
                .toArray());
  }
}
