package io.tallow.sql.run;

import io.tallow.sql.api.Page;
import io.tallow.sql.api.Pages;
import io.tallow.sql.plan.Plan;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.concurrent.CompletableFuture;

/**
 * Sorts its whole input. When it keeps only some rows, it drops hopeless rows as it goes, so memory
 * stays small.
 */
final class SortPages implements Pages {
  private final Execution execution;
  private final Pages input;
  private final Plan.Sort sort;
  private final HeldRows held;
  private int rowsAfterPruning;

  SortPages(Execution execution, Pages input, Plan.Sort sort) {
    this.execution = execution;
    this.input = input;
    this.sort = sort;
    this.held = new HeldRows(execution, sort.types());
  }

  @Override
  public CompletableFuture<Page> next() {
    return Draining.forEach(input, this::add).thenCompose(_ -> best(sort.skip()));
  }

  private CompletableFuture<?> add(Page page) {
    int rows = held.add(page);
    boolean prunes = rows / 2 > (sort.partitionKeys() == 0 ? sort.keep() : rowsAfterPruning);
    return page.last() || !prunes
        ? CompletableFuture.completedFuture(rows)
        : best(0).thenAccept(kept -> rowsAfterPruning = held.add(kept));
  }

  private CompletableFuture<Page> best(long skip) {
    return execution.work(held.values(), () -> best(held.removeAll(), skip));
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
