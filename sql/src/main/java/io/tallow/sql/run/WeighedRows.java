package io.tallow.sql.run;

import static java.util.Objects.requireNonNull;

import io.tallow.model.expression.Evaluator;
import io.tallow.model.expression.Timestamps;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Vector;
import io.tallow.model.expression.VectorBuilder;
import io.tallow.model.scan.Aggregate;
import io.tallow.model.scan.Aggregator;
import io.tallow.model.scan.NearestRows;
import io.tallow.model.scan.ScanPlan;
import io.tallow.model.scan.ScanResult;
import io.tallow.model.scan.ScanResults;
import io.tallow.model.scan.ScanStatistics;
import io.tallow.model.scan.Span;
import io.tallow.model.scan.Weigher;
import io.tallow.sql.api.Page;
import io.tallow.sql.api.Pages;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Plan;
import io.tallow.sql.plan.Reduction;
import io.tallow.sql.syntax.Errors;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalDouble;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Computes time-weighted aggregates on the gateway, where every row is a span of its own. */
final class WeighedRows {
  private final Execution execution;
  private final Plan.Weigh plan;
  private final Aggregator groups;

  WeighedRows(Execution execution, Plan.Weigh plan) {
    this.execution = execution;
    this.plan = plan;
    this.groups = new Aggregator(plan.then(), Aggregator.NO_TIME);
  }

  CompletableFuture<Page> group(Pages input) {
    List<Plan.SortKey> byTime = List.of(Plan.SortKey.ascending(plan.time(), ValueType.TIMESTAMP));
    Pages series = PartitionPages.of(execution, input, plan.input().types(), plan.series(), byTime);
    long width = 1L + plan.measures().size();
    return Draining.forEach(
            series, rows -> execution.work((HeldRows.valuesIn(rows) + 1) * width, () -> add(rows)))
        .thenCompose(
            _ -> execution.work(groups.heapBytes() / Execution.BYTES_PER_VALUE, groups::finish))
        .thenApply(result -> new Page(result.columns(), result.size(), true));
  }

  private Page add(Page rows) {
    Vector.Longs times = (Vector.Longs) rows.column(plan.time());
    List<Vector> values =
        plan.measures().stream()
            .map(each -> Evaluator.evaluate(requireNonNull(each.input()), rows))
            .toList();
    Weigher weigher =
        new Weigher(
            plan.weighing(),
            plan.measures(),
            rows.columns(),
            weighed -> {
              groups.add(weighed);
              execution.hold(groups.heapBytes() / Execution.BYTES_PER_VALUE);
            });
    int[] starts = plan.series().isEmpty() ? new int[] {0} : Sorter.runStarts(rows, plan.series());
    for (int series = 0; series < starts.length; series++) {
      int end = series + 1 < starts.length ? starts[series + 1] : rows.size();
      for (int row = starts[series]; row < end; row++) {
        Long time = times.isNull(row) ? null : times.values()[row];
        boolean isInRange = time == null || plan.weighing().contains(time);
        if (time == null) {
          weigher.addRowWithoutTime(row);
        } else if (isInRange) {
          weigher.addRow(row, time);
        }
        if (time != null && isInRange && row > starts[series] && times.values()[row - 1] == time) {
          throw Errors.invalid(
              "a time-weighted aggregate met two rows of one series at "
                  + Timestamps.format(time, ZoneOffset.UTC)
                  + ": group by the series, and aggregate before a join that repeats rows");
        }
        for (int measure = 0; time != null && measure < values.size(); measure++) {
          boolean counts =
              time <= plan.weighing().last()
                  || plan.weighing().needsNextSample(plan.measures().get(measure));
          if (counts && !values.get(measure).isNull(row)) {
            weigher.add(measure, row, Span.ofSample(time, values.get(measure), row));
          }
        }
      }
      weigher.endSeries();
    }
    weigher.flush();
    return rows;
  }

  static CompletableFuture<Page> nearest(Execution execution, Plan.Nearest plan) {
    ScanPlan scan = plan.scan().scan();
    return new NearestRows(
            scan,
            ((ScanPlan.RawRows) scan.output()).columns(),
            plan.before(),
            plan.edge(),
            plan.reach(),
            each -> read(execution, new Plan.Scan(plan.scan().table(), each)))
        .find()
        .thenApply(columns -> new Page(columns, columns.getFirst().size(), true));
  }

  /** The search gains from unfinished groups, which say when each last value was written. */
  private static CompletableFuture<ScanResult> read(Execution execution, Plan.Scan groups) {
    Pages pages = execution.pagesOf(groups);
    if (pages instanceof ScanPages stored) {
      return stored
          .unmerged(null)
          .thenCompose(parts -> {
            execution.startedScan(groups.table());
            parts.forEach(part -> execution.scanned(part.statistics()));
            return execution.work(
                parts.stream().mapToLong(ScanResult::weight).sum(),
                () -> ScanResults.merge(groups.scan(), parts));
          });
    }
    return pages
        .next()
        .thenApply(page ->
            new ScanResult.Page(page.columns(), page.size(), List.of(), ScanStatistics.NONE));
  }

  /**
   * The aggregate of a window's frame. Each series runs from its first sample there to its last.
   */
  static void inFrame(Reduction.TimeWeighted reduction, Page rows, VectorBuilder result) {
    Aggregate measure = reduction.measure();
    List<Plan.SortKey> series =
        IntStream.range(2, reduction.inputs().size())
            .mapToObj(tag -> Plan.SortKey.ascending(tag, reduction.inputs().get(tag).type()))
            .toList();
    List<Plan.SortKey> byTime = List.of(Plan.SortKey.ascending(1, ValueType.TIMESTAMP));
    Page sorted = Sorter.sort(rows, Expressions.concat(series, byTime), rows.size());
    int[] starts = series.isEmpty() ? new int[] {0} : Sorter.runStarts(sorted, series);
    long[] times = ((Vector.Longs) sorted.column(1)).values();
    Span before = Span.ofSample(times[0], sorted.column(0), 0);
    double amount = 0;
    double nanos = 0;
    for (int row = 1; row < rows.size(); row++) {
      Span next = Span.ofSample(times[row], sorted.column(0), row);
      if (Arrays.binarySearch(starts, row) < 0) {
        long covered =
            Span.covered(
                measure, before.lastTime(), before.lastValue(), times[row], next.firstValue());
        amount += Span.between(measure, covered, before.lastValue(), next.firstValue());
        nanos += Span.unsigned(covered);
      }
      before = next;
    }
    switch (reduction.gives()) {
      case AMOUNT -> result.addDouble(amount);
      case NANOS -> result.addDouble(nanos);
      case MEAN -> {
        OptionalDouble mean =
            nanos > 0
                ? OptionalDouble.of(amount / nanos)
                : Arrays.stream(((Vector.Doubles) sorted.column(0)).values(), 0, rows.size())
                    .filter(value ->
                        reduction.takesInstants() && Double.doubleToRawLongBits(value) != Span.END)
                    .average();
        mean.ifPresentOrElse(result::addDouble, result::addNull);
      }
    }
  }
}
