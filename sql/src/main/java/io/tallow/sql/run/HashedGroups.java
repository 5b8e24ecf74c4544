package io.tallow.sql.run;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.model.expression.Evaluator;
import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Expression.Constant;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Vector;
import io.tallow.model.scan.Aggregator;
import io.tallow.model.scan.ScanPlan;
import io.tallow.model.scan.ScanResult;
import io.tallow.model.scan.ScanStatistics;
import io.tallow.sql.api.Page;
import io.tallow.sql.api.Pages;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Plan;
import io.tallow.sql.plan.Planner;
import io.tallow.sql.plan.Reduction;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Aggregates that keep a small state for each group, such as counts and sums.
 *
 * <p>The groups stay in memory until they fill their share of it. From then on, the rest of the
 * rows are sorted by their keys, on disk if need be, along with a marker for each group in memory.
 * Rows that follow a marker go to its group, and the others make groups that are finished at once.
 */
final class HashedGroups {
  private static final int SHARE_OF_MEMORY = 3;
  private static final int SLICES_IN_MEMORY = 32;

  private final Execution execution;
  private final Plan.Group plan;
  private final ScanPlan.Groups grouping;
  private final Aggregator held;
  private long valuesKept;

  /** A sorted row has the input's columns, then the keys, and last whether it is a marker. */
  private final List<ValueType> sortedTypes;

  private final List<Plan.SortKey> byKeys = new ArrayList<>();
  private @Nullable ExternalSort rest;

  HashedGroups(Execution execution, Plan.Group plan) {
    this.execution = execution;
    this.plan = plan;
    grouping =
        Planner.groups(
            plan.keys(),
            requireNonNull(Reduction.mergeable(plan.reductions())),
            execution.limits());
    held = newAggregator();
    sortedTypes = new ArrayList<>(plan.input().types());
    for (Expression key : plan.keys()) {
      byKeys.add(Plan.SortKey.ascending(sortedTypes.size(), key.type()));
      sortedTypes.add(key.type());
    }
    sortedTypes.add(ValueType.BOOLEAN);
  }

  private Aggregator newAggregator() {
    return new Aggregator(grouping, Aggregator.NO_TIME);
  }

  /** The groups of some rows and of a scan, whose groups must fit in memory anyway. */
  Pages mergedWith(Pages input, Plan.Scan scan) {
    return () ->
        Draining.forEach(sliced(input), this::addToHeld)
            .thenCompose(_ ->
                new ScanPages(execution, scan)
                    .nextWith(List.of(held.toPartial(ScanStatistics.NONE))))
            .whenComplete((_, _) -> execution.release(valuesKept));
  }

  Pages of(Pages input) {
    return Stages.later(() ->
        Draining.forEach(sliced(input), this::add)
            .thenCompose(_ ->
                rest == null
                    ? completedFuture(() -> completedFuture(finishHeld()))
                    : rest.finish().thenApply(AfterSorting::new)));
  }

  private CompletableFuture<?> add(Page rows) {
    ExternalSort sort = rest;
    if (sort != null) {
      return execution
          .work((long) rows.size() * sortedTypes.size(), () -> withKeys(rows))
          .thenCompose(sort::add);
    }
    return addToHeld(rows)
        .thenCompose(_ ->
            rows.last()
                    || byKeys.isEmpty()
                    || valuesKept <= (execution.room() + valuesKept) / SHARE_OF_MEMORY
                ? completedFuture(true)
                : startSorting());
  }

  private CompletableFuture<Page> addToHeld(Page rows) {
    return execution.work(
        (long) rows.size() * plan.types().size(),
        () -> {
          hold(rows);
          return rows;
        });
  }

  private void hold(Page rows) {
    held.add(rows);
    long values = held.heapBytes() / Execution.BYTES_PER_VALUE;
    execution.keep(values - valuesKept);
    valuesKept = values;
  }

  /**
   * The sort keeps equal rows in their order, so each marker stays before the rows of its group.
   */
  private CompletableFuture<Boolean> startSorting() {
    var sort =
        new ExternalSort(
            execution, sortedTypes, byKeys, rows -> Sorter.sort(rows, byKeys, rows.size()));
    rest = sort;
    Pages keys = () -> completedFuture(new Page(held.keyColumns(), held.keyCount(), true));
    return Draining.forEach(
        Slices.ofRows(keys, 1 + held.keyCount() / sortedTypes.size()),
        some ->
            sort.add(
                sortable(
                    HeldRows.nulls(plan.input().types(), some.size()),
                    some.columns(),
                    Constant.TRUE)));
  }

  private Page withKeys(Page rows) {
    return sortable(
        rows,
        plan.keys().stream().map(key -> Evaluator.evaluate(key, rows)).toList(),
        Constant.FALSE);
  }

  private static Page sortable(Page rows, List<Vector> keys, Constant isMarker) {
    List<Vector> columns = Expressions.concat(rows.columns(), keys);
    columns.add(isMarker.repeat(rows.size()));
    return new Page(columns, rows.size(), false);
  }

  /** Gives the new groups page by page, and then those in memory. */
  private final class AfterSorting implements Pages {
    private final Pages sorted;
    private boolean hasEnded;

    /** The last group so far may go on in the next page. */
    private @Nullable Boundary openKey;

    private boolean isHeld;
    private long groups;
    private Aggregator fresh = newAggregator();

    AfterSorting(Pages sorted) {
      this.sorted = sliced(sorted);
    }

    @Override
    public CompletableFuture<Page> next() {
      if (hasEnded) {
        return completedFuture(finishHeld());
      }
      return sorted
          .next()
          .thenCompose(rows -> {
            hasEnded = rows.last();
            return execution.work(HeldRows.valuesIn(rows), () -> groupsEndingIn(rows));
          });
    }

    private Page groupsEndingIn(Page rows) {
      long[] isMarker = ((Vector.Longs) rows.columns().getLast()).values();
      IntArrayList ofHeld = new IntArrayList();
      IntArrayList ofFresh = new IntArrayList();
      int beforeOpenGroup = -1;
      int[] starts = Sorter.runStarts(rows, byKeys);
      for (int run = 0; run < starts.length; run++) {
        int first = starts[run];
        if (run > 0 || openKey == null || openKey.sideOf(rows, 0) != 0) {
          Aggregator.checkCount(grouping, ++groups);
          beforeOpenGroup = ofFresh.size();
          isHeld = isMarker[first] != 0;
          first += isHeld ? 1 : 0;
        }
        IntStream.range(first, run + 1 < starts.length ? starts[run + 1] : rows.size())
            .forEach((isHeld ? ofHeld : ofFresh)::add);
      }
      openKey = rows.size() == 0 ? openKey : new Boundary(rows, rows.size() - 1, byKeys);
      hold(rows.take(ofHeld.toIntArray()));
      return addToFresh(
          rows.take(ofFresh.toIntArray()), rows.last() ? ofFresh.size() : beforeOpenGroup);
    }

    /** Gives the groups that end within the first rows. Their count is negative if none ends. */
    private Page addToFresh(Page rows, int ofEndedGroups) {
      if (ofEndedGroups < 0) {
        fresh.add(rows);
        return HeldRows.none(plan.types()).range(0, 0, false);
      }
      fresh.add(rows.range(0, ofEndedGroups, false));
      Page ended = finish(fresh, false);
      fresh = newAggregator();
      fresh.add(rows.range(ofEndedGroups, rows.size(), false));
      return ended;
    }
  }

  /** The groups of one slice must be only a small part of the memory. */
  private Pages sliced(Pages input) {
    int width = Math.max(1, plan.types().size());
    int rows = Math.clamp(execution.mostHeld() / SLICES_IN_MEMORY / width, 1, Integer.MAX_VALUE);
    return Slices.ofRows(new Slices(input, width), rows);
  }

  private Page finishHeld() {
    execution.release(valuesKept);
    return finish(held, true);
  }

  private Page finish(Aggregator groups, boolean isLast) {
    ScanResult.Page result = groups.finish();
    execution.hold((long) result.size() * result.columns().size());
    return new Page(result.columns(), result.size(), isLast);
  }
}
