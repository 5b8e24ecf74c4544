package io.tallow.sql.run;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Vector;
import io.tallow.model.memory.Scratch;
import io.tallow.model.scan.Aggregate;
import io.tallow.model.scan.GroupBounds;
import io.tallow.model.scan.Quantile;
import io.tallow.model.scan.ScanPlan;
import io.tallow.model.scan.ScanResult;
import io.tallow.model.scan.ScanResults;
import io.tallow.sql.api.Page;
import io.tallow.sql.api.Pages;
import io.tallow.sql.plan.Plan;
import io.tallow.sql.plan.Reduction;
import io.tallow.sql.plan.Refiltering;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Finds exact percentiles of groups that span series, without bringing their values here.
 *
 * <p>A first scan takes a random sample of each group, which settles the small groups. Storage
 * nodes also settle most groups that lie within one value of the first tag, since one worker sees
 * all their values. For each other group, the sample gives two bounds that very likely enclose the
 * percentile. A second scan counts the values outside those bounds and returns the few inside. Its
 * answer alone shows whether the percentile is among them, so writes between the scans do no harm.
 * If it is not, or if too many values would come at once, the group waits for a further scan. Each
 * scan gives one page.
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
  private final ScanPlan scan;
  private final ScanPlan.Groups groups;
  private final int keyCount;
  private final List<PercentileSearch> wanted = new ArrayList<>();

  /** Several percentiles of one input share a sample. */
  private final Map<Aggregate, List<Quantile>> quantiles = new LinkedHashMap<>();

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

  /** A scan's groups, with the states of their aggregates. */
  private record Found(Page rows, List<ScanResult.State> states, long values) {}

  private PercentilePages(Execution execution, Plan.Percentiles plan) {
    this.execution = execution;
    this.plan = plan;
    scan = plan.samples().scan();
    groups =
        (ScanPlan.Groups)
            (scan.output() instanceof ScanPlan.WholeSeries steps ? steps.then() : scan.output());
    keyCount = groups.keys().size();
    mostValues = Math.min(MOST_VALUES_IN_A_SCAN, execution.mostHeld() / 2);
    for (int i = 0; i < plan.reductions().size(); i++) {
      if (plan.reductions().get(i) instanceof Reduction.Percentile percentile) {
        List<Quantile> ofSample =
            quantiles.computeIfAbsent(groups.aggregates().get(i), _ -> new ArrayList<>());
        wanted.add(new PercentileSearch(i, percentile, ofSample.size()));
        ofSample.add(wanted.getLast().quantile);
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

  private CompletableFuture<Found> read(ScanPlan rows, ScanPlan.Groups output) {
    ScanPlan whole =
        rows.giving(
            rows.output() instanceof ScanPlan.WholeSeries steps ? steps.giving(output) : output);
    return new ScanPages(execution, new Plan.Scan(plan.samples().table(), whole))
        .readRound(
            List.of(),
            results -> {
              var merged = (ScanResult.Partial) ScanResults.merge(whole, results);
              ScanResult.Page page = ScanResults.finish(whole, List.of(merged));
              return new Found(
                  new Page(page.columns(), page.size(), true), merged.states(), merged.weight());
            });
  }

  /** Whether the groups are those of a table's own rows, and name its columns by their ids. */
  private boolean groupsStoredRows() {
    return scan.output() instanceof ScanPlan.Groups && scan.table().rollup() == null;
  }

  /** The position of the first tag among the keys, or a negative number. */
  private int firstTagKey() {
    return groupsStoredRows()
        ? groups.keys().indexOf(new Expression.Column(scan.table().firstTagId(), ValueType.TEXT))
        : -1;
  }

  private boolean isOfFirstTag(ScanPlan.TagFilter filter) {
    return filter.columnId() == scan.table().firstTagId();
  }

  private CompletableFuture<Page> sample() {
    List<Aggregate> distinct = groups.aggregates().stream().distinct().toList();
    boolean staysInFirstTag =
        firstTagKey() >= 0
            || (groupsStoredRows()
                && scan.tagFilters().stream()
                    .anyMatch(filter -> isOfFirstTag(filter) && filter.values().size() == 1));
    var output =
        new ScanPlan.Groups(
            groups.keys(),
            distinct,
            groups.maxGroups(),
            null,
            null,
            staysInFirstTag ? List.copyOf(quantiles.values()) : null);
    return read(scan, output)
        .thenCompose(
            found -> execution.work(workOn(found.values()), () -> takeSamples(found, distinct)))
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

    long last = Math.min(scan.maxTime(), execution.backend().wallNanos());
    for (Expression key : groups.keys()) {
      if (groupsStoredRows()
          && key instanceof Expression.Bucket bucket
          && bucket.input() instanceof Expression.Column time
          && time.id() == scan.table().timeColumnId()
          && scan.minTime() > Long.MIN_VALUE
          && bucket.floor(last) > scan.minTime()) {
        long middle = bucket.floor(scan.minTime() / 2 + last / 2);
        long cut = middle > scan.minTime() ? middle : bucket.floor(last);
        return new Plan.Concatenate(
            plan.types(),
            List.of(() -> within(scan.minTime(), cut - 1), () -> within(cut, scan.maxTime())));
      }
    }
    return plan.onGateway();
  }

  private Plan within(long first, long last) {
    Function<Plan.Scan, Plan> narrowed =
        step -> new Plan.Scan(step.table(), step.scan().within(first, last));
    return new Plan.Percentiles(
        (Plan.Scan) narrowed.apply(plan.samples()),
        plan.reductions(),
        (Plan.Group) Refiltering.withScan(plan.onGateway(), narrowed));
  }

  /** Each value that is counted for memory stands for several of a list. */
  private long workOn(long values) {
    return values * Execution.BYTES_PER_VALUE / Long.BYTES * wanted.size();
  }

  private Page takeSamples(Found found, List<Aggregate> distinct) {
    sampledValues = found.values();
    execution.keep(sampledValues);
    size = found.rows().size();
    keys = List.copyOf(found.rows().columns().subList(0, keyCount));
    List<Vector> columns = new ArrayList<>(keys);
    groups
        .aggregates()
        .forEach(each -> columns.add(found.rows().column(keyCount + distinct.indexOf(each))));
    for (PercentileSearch each : wanted) {
      ScanResult.State state =
          found.states().get(distinct.indexOf(groups.aggregates().get(each.reduction)));
      columns.set(keyCount + each.reduction, each.takeSamples(state, size, pending));
    }
    margins = new double[size];
    Arrays.fill(
        margins,
        Math.sqrt(2 * Math.log(QUERIES_PER_MISS * wanted.size() * (1 + pending.cardinality()))));
    next = this::narrow;
    return new Page(columns, size, pending.isEmpty())
        .take(IntStream.range(0, size).filter(group -> !pending.get(group)).toArray());
  }

  /** Leaves out the values of the first tag that none of these groups has. */
  private ScanPlan scanFor(BitSet asked) {
    if (firstTagKey() < 0) {
      return scan;
    }
    Vector.Texts values = (Vector.Texts) keys.get(firstTagKey());
    if (asked.stream().anyMatch(values::isNull)) {
      return scan;
    }
    List<ScanPlan.TagFilter> filters = new ArrayList<>(scan.tagFilters());
    filters.removeIf(this::isOfFirstTag);
    filters.add(
        new ScanPlan.TagFilter(
            scan.table().firstTagId(), asked.stream().mapToObj(values::get).distinct().toList()));
    return scan.ofSeries(filters, scan.seriesFilter());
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
        .work(workOn(sampledValues), () -> boundsOf(asked))
        .thenCompose(bounds ->
            read(
                scanFor(asked),
                new ScanPlan.Groups(
                    groups.keys(), aggregates, groups.maxGroups(), null, bounds, null)))
        .handle((found, failure) -> {
          if (failure == null) {
            return execution.work(workOn(found.values()), () -> takeBrackets(found, asked));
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
    List<GroupBounds.Range> ranges = new ArrayList<>();
    wanted.forEach(each -> ranges.add(each.clearBounds()));
    valuesAsked = 0;
    for (int group = pending.nextSetBit(0);
        group >= 0 && valuesAsked <= mostValues;
        group = pending.nextSetBit(group + 1)) {
      asked.set(group);
      for (PercentileSearch each : wanted) {
        valuesAsked += 1 + each.setBounds(group, margins[group]);
      }
    }
    return new GroupBounds(keys, size, ranges);
  }

  private Page takeBrackets(Found found, BitSet asked) {
    if (!hasTakenNewGroups) {
      hasTakenNewGroups = true;
      asked.set(size, found.rows().size());
    }
    int[] rows = asked.stream().toArray();
    List<Vector> columns = new ArrayList<>(found.rows().take(rows).columns());
    long[] counts = ((Vector.Longs) columns.removeLast()).values();
    BitSet missed = new BitSet();
    for (PercentileSearch each : wanted) {
      columns.set(
          keyCount + each.reduction,
          each.takeBrackets(found.states().get(each.reduction), rows, missed));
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
