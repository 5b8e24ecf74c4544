package io.tallow.sql.run;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.model.expression.Expression;
import io.tallow.model.expression.Operation;
import io.tallow.model.expression.ValueType;
import io.tallow.model.expression.Vector;
import io.tallow.model.scan.Aggregate;
import io.tallow.model.scan.ScanPlan;
import io.tallow.sql.api.Page;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Plan;
import io.tallow.sql.plan.Planner;
import io.tallow.sql.plan.Refiltering;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Cuts a sort of stored rows that is too large to hold into sorts that follow each other. It cuts
 * only by the time and by tags, which no write changes, so each row is in exactly one part. A part
 * that turns out too large is cut again.
 *
 * @param partRows about how many rows a part should have
 */
record SortParts(Execution execution, Plan.Sort sort, long partRows) {
  private static final int MOST_TIME_PARTS = 4096;
  private static final Aggregate COUNT = new Aggregate(Aggregate.Function.COUNT, null, null);

  /**
   * Gives none unless the rows differ in a leading key that is the time, or a tag of few enough
   * values.
   */
  CompletableFuture<List<Plan.Sort>> cut() {
    return sort.partitionKeys() > 0
        ? completedFuture(List.of())
        : cutBy(0, null)
            .thenApply(scans ->
                scans.stream()
                    .map(part ->
                        (Plan.Sort)
                            Refiltering.withScan(sort, whole -> new Plan.Scan(whole.table(), part)))
                    .toList());
  }

  /**
   * {@code narrowed} keeps to the one value that each earlier key had. A row that has been written
   * since with another value would otherwise come out in the wrong part.
   */
  private CompletableFuture<List<ScanPlan>> cutBy(int position, Plan.@Nullable Scan narrowed) {
    Source whole =
        position < sort.keys().size()
            ? sourceOf(sort.input(), sort.keys().get(position).column())
            : null;
    if (whole == null || !(whole.isTime() || whole.isTag())) {
      return completedFuture(List.of());
    }
    Source source = narrowed == null ? whole : new Source(narrowed, whole.column);
    Plan.SortKey key = sort.keys().get(position);
    return completedFuture(source)
        .thenCompose(rows -> rows.isTime() ? byTime(rows, key.descending()) : byTag(rows, key))
        .handle((found, failure) -> {
          if (failure != null) {
            // A tag may have more values than can be listed.
            return ScanPages.isTooLarge(failure)
                ? completedFuture(List.<ScanPlan>of())
                : CompletableFuture.<List<ScanPlan>>failedFuture(failure);
          }
          return found.size() == 1
              ? cutBy(position + 1, new Plan.Scan(whole.scan.table(), found.getFirst()))
              : completedFuture(found);
        })
        .thenCompose(parts -> parts);
  }

  private record Source(Plan.Scan scan, Expression.Column column) {
    boolean isTime() {
      return column.id() == scan.scan().table().timeColumnId();
    }

    boolean isTag() {
      return scan.scan().table().tagIds().contains(column.id());
    }
  }

  /** The stored column that a step passes on at a position, if it does. */
  private static @Nullable Source sourceOf(Plan plan, int position) {
    return switch (plan) {
      case Plan.Project(Plan input, var outputs)
          when outputs.get(position) instanceof Expression.Column column ->
          sourceOf(input, column.id());
      case Plan.Scan scan when scan.scan().output() instanceof ScanPlan.RawRows rows ->
          new Source(scan, rows.columns().get(position));
      default -> null;
    };
  }

  /** Equal stretches, or just one if all rows have the same time. */
  private CompletableFuture<List<ScanPlan>> byTime(Source source, boolean descending) {
    List<Aggregate> extent =
        List.of(
            COUNT,
            new Aggregate(Aggregate.Function.MIN, source.column, null),
            new Aggregate(Aggregate.Function.MAX, source.column, null));
    ScanPlan all = source.scan.scan();
    return survey(
        source,
        List.of(),
        extent,
        found -> {
          long rows = longAt(found, 0, 0);
          long count = Math.clamp(Math.ceilDiv(rows, partRows), 2, MOST_TIME_PARTS);
          long first = longAt(found, 1, 0);
          long last = rows == 0 ? first : longAt(found, 2, 0);
          // The span may not fit a signed long.
          long step = Long.divideUnsigned(last - first, count) + 1;
          List<ScanPlan> parts = new ArrayList<>();
          for (; Long.compareUnsigned(last - first, step) >= 0; first += step) {
            parts.add(all.within(first, first + step - 1));
          }
          parts.add(all.within(first, last));
          return descending ? parts.reversed() : parts;
        });
  }

  /** Runs of the tag's values, or just one if all rows have the same. */
  private CompletableFuture<List<ScanPlan>> byTag(Source source, Plan.SortKey key) {
    ScanPlan all = source.scan.scan();
    var order = List.of(new Plan.SortKey(0, key.type(), key.descending(), key.nullsFirst()));
    return survey(
        source,
        List.of(source.column),
        List.of(COUNT),
        found -> {
          Page sorted = Sorter.sort(found, order, found.size());
          Vector.Texts tags = (Vector.Texts) sorted.column(0);
          List<ScanPlan> parts = new ArrayList<>();
          for (int row = 0; row < tags.size(); ) {
            if (tags.isNull(row)) {
              parts.add(withoutTag(all, source.column));
              row++;
              continue;
            }
            List<String> values = new ArrayList<>();
            long rows = 0;
            // The first value stands alone, so that two values always make two parts.
            do {
              values.add(tags.get(row));
              rows += longAt(sorted, 1, row++);
            } while (!parts.isEmpty()
                && row < tags.size()
                && !tags.isNull(row)
                && rows + longAt(sorted, 1, row) <= partRows);
            parts.add(withTag(all, new ScanPlan.TagFilter(source.column.id(), values)));
          }
          return parts;
        });
  }

  private CompletableFuture<List<ScanPlan>> survey(
      Source source,
      List<Expression> keys,
      List<Aggregate> aggregates,
      Function<Page, List<ScanPlan>> cut) {
    ScanPlan groups =
        source.scan.scan().giving(Planner.groups(keys, aggregates, execution.limits()));
    return execution
        .pagesOf(new Plan.Scan(source.scan.table(), groups))
        .next()
        .thenCompose(found -> execution.work(found.size(), () -> cut.apply(found)));
  }

  private static ScanPlan withTag(ScanPlan all, ScanPlan.TagFilter filter) {
    List<ScanPlan.TagFilter> filters = new ArrayList<>(all.tagFilters());
    filters.removeIf(earlier -> earlier.columnId() == filter.columnId());
    filters.add(filter);
    return all.ofSeries(filters, all.seriesFilter());
  }

  private static ScanPlan withoutTag(ScanPlan all, Expression.Column tag) {
    Expression absent = Expression.Call.of(Operation.IS_NULL, ValueType.BOOLEAN, tag);
    Expression earlier = all.seriesFilter();
    return all.ofSeries(
        all.tagFilters(), earlier == null ? absent : Expressions.all(List.of(earlier, absent)));
  }

  private static long longAt(Page page, int column, int row) {
    return ((Vector.Longs) page.column(column)).values()[row];
  }
}
