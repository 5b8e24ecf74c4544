package io.tallow.model.scan;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Rows;
import io.tallow.model.expression.Runs;
import io.tallow.model.expression.Vector;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Does the later steps of a {@link ScanPlan.WholeSeries}, for a few series at a time. */
public final class WholeSeriesSteps {
  private final ScanPlan first;
  private final ScanPlan.WholeSeries steps;
  private final List<SeriesStep> middle;
  private final @Nullable Aggregator groups;
  private final List<ScanResult.Page> pages = new ArrayList<>();
  private long pageRows;
  private long pageBytes;

  private final @Nullable WeighedSeries weighed;

  public WholeSeriesSteps(ScanPlan plan) {
    this(plan, null);
  }

  /** Reads what the steps need besides their first output. Each worker can then get its own. */
  public static CompletableFuture<Supplier<WholeSeriesSteps>> prepare(
      ScanPlan plan, Function<ScanPlan, CompletableFuture<ScanResult>> scanner) {
    return ((ScanPlan.WholeSeries) plan.output()).weighing() == null
        ? completedFuture(() -> new WholeSeriesSteps(plan))
        : WeighedSeries.prepare(plan, scanner)
            .thenApply(weighed -> () -> new WholeSeriesSteps(plan, weighed));
  }

  /** The scan that gives the first output. */
  public static ScanPlan firstOf(ScanPlan plan) {
    ScanPlan.WholeSeries steps = (ScanPlan.WholeSeries) plan.output();
    Weighing range = steps.weighing();
    ScanPlan first = plan.giving(steps.first());
    return range == null
        ? first
        : first.within(
            Math.max(plan.minTime(), range.first()), Math.min(plan.maxTime(), range.last()));
  }

  private WholeSeriesSteps(ScanPlan plan, @Nullable WeighedSeries weighed) {
    this.weighed = weighed;
    steps = (ScanPlan.WholeSeries) plan.output();
    first = plan.giving(steps.first());
    middle = steps.allSteps();
    groups =
        steps.then() instanceof ScanPlan.Groups then
            ? new Aggregator(then, Aggregator.NO_TIME)
            : null;
  }

  /** Takes the first output for some series, none of which has rows in any other call. */
  public void add(ScanResult series) {
    if (series.size() == 0) {
      return;
    }
    if (weighed != null) {
      weighed.add((ScanResult.Partial) series, requireNonNull(groups)::add);
      return;
    }
    ScanResult.Page page = ScanResults.finish(first, List.of(series));
    if (steps.gaps() != null) {
      steps.gaps().fill((ScanPlan.Groups) steps.first(), page, this::addUngathered);
    } else {
      addUngathered(page);
    }
  }

  /** The same for raw rows that have come series by series. */
  public void add(SeriesBatch series) {
    SeriesBatch rows = series;
    for (int step = 0; step < middle.size() && rows.size() > 0; step++) {
      rows = rows.after(middle.get(step));
    }
    if (rows.size() == 0) {
      return;
    }
    if (groups != null) {
      groups.add(rows);
    } else {
      keep((ScanPlan.RawRows) steps.then(), rows);
    }
  }

  private void addUngathered(ScanResult.Page page) {
    add(
        middle.stream().allMatch(SeriesStep.Filter.class::isInstance)
            ? new SeriesBatch(Runs.whole(page.size()), page.columns().size(), page.columns()::get)
            : SeriesBatch.gather(page.size(), page.columns(), steps.series()));
  }

  /** The columns of rows with a limit include all that their order reads. */
  private void keep(ScanPlan.RawRows then, Rows rows) {
    addPage(then, rows);
    if (pageRows / 2 > then.limit()) {
      ScanResult.Page all = ScanResults.concatenate(then, pages, ScanStatistics.NONE);
      List<Integer> ids = then.columns().stream().map(Expression.Column::id).toList();
      pages.clear();
      pageRows = 0;
      pageBytes = 0;
      addPage(then, Rows.of(all.size(), id -> all.columns().get(ids.indexOf(id))));
    }
  }

  private void addPage(ScanPlan.RawRows then, Rows rows) {
    int[] best =
        rows.size() > then.limit() ? new RowSorter(rows, then.order()).sorted(then.limit()) : null;
    // The caller may reuse a batch's arrays, so even all of its rows are copied.
    int[] kept = best == null ? IntStream.range(0, rows.size()).toArray() : best;
    List<Vector> wanted = new ArrayList<>();
    for (Expression.Column column : then.columns()) {
      wanted.add(rows.column(column.id()).take(kept));
      pageBytes += 2 * Long.BYTES * wanted.getLast().weight();
    }
    pages.add(new ScanResult.Page(wanted, kept.length, List.of(), ScanStatistics.NONE));
    pageRows += kept.length;
  }

  /** Called on one of a scan's steps, after the whole first output has been added to any. */
  public void addSeriesWithoutRows() {
    if (weighed != null) {
      weighed.addRest(requireNonNull(groups)::add);
    }
  }

  /** Returns about how much memory the answer so far takes. */
  public long heapBytes() {
    return groups == null ? pageBytes : groups.heapBytes();
  }

  public ScanResult finish(ScanStatistics statistics) {
    return groups == null
        ? ScanResults.concatenate((ScanPlan.RawRows) steps.then(), pages, statistics)
        : groups.toPartial(statistics);
  }
}
