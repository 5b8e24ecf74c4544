package io.tallow.sql.run;

import io.tallow.sql.api.Page;
import io.tallow.sql.api.Pages;
import io.tallow.sql.plan.Plan;
import java.util.concurrent.CompletableFuture;

/**
 * Sorts its whole input. Under LIMIT or DISTINCT ON it drops hopeless rows as it goes, so memory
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
    return Draining.forEach(input, this::add).thenCompose(_ -> best());
  }

  private CompletableFuture<?> add(Page page) {
    int rows = held.add(page);
    boolean prunes = rows / 2 > (sort.distinctOn().isEmpty() ? sort.keep() : rowsAfterPruning);
    return page.last() || !prunes
        ? CompletableFuture.completedFuture(rows)
        : best().thenAccept(kept -> rowsAfterPruning = held.add(kept));
  }

  private CompletableFuture<Page> best() {
    return execution.work(held.values(), () -> best(held.removeAll()));
  }

  private Page best(Page rows) {
    if (sort.distinctOn().isEmpty()) {
      return Sorter.sort(rows, sort.keys(), sort.keep());
    }
    Page sorted = Sorter.sort(rows, sort.keys(), rows.size());
    return sorted.take(Sorter.runStarts(sorted, sort.distinctOn()));
  }
}
