package io.tallow.sql.run;

import io.tallow.model.TableSchema;
import io.tallow.model.expression.Expression;
import io.tallow.model.memory.Scratch;
import io.tallow.model.scan.Aggregator;
import io.tallow.model.scan.ScanPlan;
import io.tallow.model.scan.ScanResult;
import io.tallow.model.scan.ScanResults;
import io.tallow.model.scan.ScanStatistics;
import io.tallow.model.scan.SeriesStep;
import io.tallow.model.scan.WholeSeriesSteps;
import io.tallow.sql.api.Page;
import io.tallow.sql.api.Pages;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Plan;
import io.tallow.sql.plan.Planner;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Does a scan's work on whole series on the gateway, when a storage node cannot hold its answer or
 * the rows of a long history. The rows come in pages, and are sorted by series on disk if need be.
 */
final class WholeSeriesPages implements Pages {

  private final Execution execution;
  private final ScanPlan plan;
  private final ScanPlan.WholeSeries work;
  private final List<ScanResult> others;
  private final Pages series;
  private long valuesKept;

  /** Groups are merged with the other answers to the plan, and rows follow them. */
  WholeSeriesPages(Execution execution, Plan.Scan scan, List<ScanResult> others) {
    this.execution = execution;
    this.others = new ArrayList<>(others);
    plan = scan.scan();
    work = (ScanPlan.WholeSeries) plan.output();
    series =
        work.first() instanceof ScanPlan.RawRows rows
            ? rowsOf(scan.table(), rows.columns())
            : new ScanPages(execution, new Plan.Scan(scan.table(), plan.giving(work.first())));
  }

  private Pages rowsOf(TableSchema table, List<Expression.Column> columns) {
    int pageRows = Planner.pageRows(columns.size(), execution.backend().regionCount(table));
    var all =
        new Plan.Scan(
            table,
            plan.giving(
                new ScanPlan.RawRows(columns, List.of(), ScanPlan.RawRows.NO_LIMIT, pageRows)));
    Pages rows = new ScanPages(execution, all);
    List<Plan.SortKey> keys =
        Expressions.columns(work.series()).stream()
            .map(tag -> Plan.SortKey.ascending(tag.id(), tag.type()))
            .toList();
    boolean needsWholeSeries =
        work.allSteps().stream()
            .anyMatch(
                step -> step instanceof SeriesStep.Window || step instanceof SeriesStep.Group);
    return needsWholeSeries
        ? PartitionPages.of(execution, rows, all.types(), keys, List.of())
        : rows;
  }

  /** Whether a scan that was refused as too large may succeed this way. */
  static boolean suit(ScanPlan plan, Throwable refusal) {
    return plan.output() instanceof ScanPlan.WholeSeries work
        && work.weighing() == null
        && (work.first() instanceof ScanPlan.RawRows || GroupParts.suit(plan.giving(work.first())))
        && !Scratch.isTooSlow(refusal)
        && !Aggregator.isForTooManyGroups(refusal);
  }

  @Override
  public CompletableFuture<Page> next() {
    WholeSeriesSteps steps = new WholeSeriesSteps(plan);
    return work.then() instanceof ScanPlan.Groups
        ? Draining.forEach(series, page -> add(page, steps)).thenCompose(_ -> finish(steps, true))
        : series
            .next()
            .thenCompose(page -> add(page, steps))
            .thenCompose(page -> finish(steps, page.last()));
  }

  private CompletableFuture<Page> add(Page page, WholeSeriesSteps steps) {
    return execution.work(
        HeldRows.valuesIn(page) * (1 + work.allSteps().size()),
        () -> {
          steps.add(
              new ScanResult.Page(page.columns(), page.size(), List.of(), ScanStatistics.NONE));
          long values = steps.heapBytes() / Execution.BYTES_PER_VALUE;
          execution.keep(values - valuesKept);
          valuesKept = values;
          return page;
        });
  }

  private CompletableFuture<Page> finish(WholeSeriesSteps steps, boolean isLast) {
    return execution.work(
        valuesKept,
        () -> {
          others.add(steps.finish(ScanStatistics.NONE));
          ScanResult.Page page = ScanResults.finish(plan, others);
          others.clear();
          execution.release(valuesKept);
          valuesKept = 0;
          return new Page(page.columns(), page.size(), isLast);
        });
  }
}
