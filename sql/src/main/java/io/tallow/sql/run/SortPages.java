package io.tallow.sql.run;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.sql.api.Page;
import io.tallow.sql.api.Pages;
import io.tallow.sql.plan.Plan;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sorts its whole input. When it keeps only some rows, it drops hopeless rows as it goes, so memory
 * stays small. Stored rows that would fill the memory are sorted in {@link SortParts} if they can
 * be, since the first part then leaves before the others are read. Any others spill to disk.
 */
final class SortPages implements Pages {
  private final Execution execution;
  private final Pages input;
  private final Plan.Sort sort;
  private int rowsAfterPruning;
  private boolean hasTriedParts;
  private @Nullable Pages sorted;

  SortPages(Execution execution, Pages input, Plan.Sort sort) {
    this.execution = execution;
    this.input = input;
    this.sort = sort;
  }

  @Override
  public CompletableFuture<Page> next() {
    return sorted == null ? input.next().thenCompose(this::startWith) : sorted.next();
  }

  private CompletableFuture<Page> startWith(Page first) {
    if (first.last()) {
      long values = HeldRows.valuesIn(first);
      execution.hold(values);
      return execution.work(values, () -> best(first, sort.skip()));
    }
    var rows = new ExternalSort(execution, sort.types(), sort.keys(), run -> best(run, 0));
    Pages rest = () -> sorted == null ? input.next() : completedFuture(HeldRows.none(sort.types()));
    return add(rows, first)
        .thenCompose(_ -> Draining.forEach(rest, page -> add(rows, page)))
        .thenCompose(_ -> sorted == null ? finish(rows) : completedFuture(sorted))
        .thenCompose(all -> {
          sorted = all;
          return all.next();
        });
  }

  private CompletableFuture<?> add(ExternalSort rows, Page page) {
    if (!hasTriedParts && rows.spillsWith(page)) {
      hasTriedParts = true;
      // Parts are smaller than what was too much, since rows are seldom spread evenly.
      return new SortParts(execution, sort, Math.max(1, (rows.rowsHeld() + page.size()) / 2))
          .cut()
          .thenCompose(parts -> {
            if (parts.isEmpty()) {
              return add(rows, page).thenApply(_ -> parts);
            }
            rows.clear();
            sorted = inTurn(parts);
            return completedFuture(parts);
          });
    }
    return rows.add(page).thenCompose(_ -> page.last() ? completedFuture(null) : prune(rows));
  }

  private CompletableFuture<Void> prune(ExternalSort rows) {
    return rows.rowsHeld() / 2 > (sort.partitionKeys() == 0 ? sort.keep() : rowsAfterPruning)
        ? rows.sortHeld().thenRun(() -> rowsAfterPruning = rows.rowsHeld())
        : completedFuture(null);
  }

  /** Each run has kept its own first rows of a partition, and has skipped none. */
  private CompletableFuture<Pages> finish(ExternalSort rows) {
    if (sort.partitionKeys() == 0 || (sort.skip() == 0 && !rows.hasSpilled())) {
      return rows.finish();
    }
    return rows.finish()
        .thenApply(all -> {
          Pages batches =
              new PartitionPages(
                  execution, all, sort.types(), sort.keys().subList(0, sort.partitionKeys()));
          return () ->
              batches
                  .next()
                  .thenCompose(page ->
                      execution.work(HeldRows.valuesIn(page), () -> best(page, sort.skip())));
        });
  }

  /** Each part keeps only as many rows as those before it have left to give. */
  private Pages inTurn(List<Plan.Sort> plans) {
    long[] left = {sort.keep()};
    List<Supplier<Plan>> each =
        plans.stream()
            .<Supplier<Plan>>map(
                part -> () -> new Plan.Sort(part.input(), part.keys(), 0, 0, left[0]))
            .toList();
    Pages all = new Stages(execution).concatenate(new Plan.Concatenate(sort.types(), each));
    return () ->
        all.next()
            .thenApply(page -> {
              left[0] -= page.size();
              return page.range(0, page.size(), page.last() || left[0] <= 0);
            });
  }

  private Page best(Page rows, long skip) {
    if (sort.partitionKeys() == 0) {
      return Sorter.sort(rows, sort.keys(), sort.keep());
    }
    Page sorted = Sorter.sort(rows, sort.keys(), rows.size());
    int[] starts = Sorter.runStarts(sorted, sort.keys().subList(0, sort.partitionKeys()));
    IntArrayList kept = new IntArrayList();
    for (int i = 0; i < starts.length; i++) {
      int size = (i + 1 < starts.length ? starts[i + 1] : rows.size()) - starts[i];
      for (long place = skip; place < Math.min(size, sort.keep()); place++) {
        kept.add(starts[i] + (int) place);
      }
    }
    return sorted.take(kept.toIntArray());
  }
}
