package io.tallow.sql.run;

import io.tallow.sql.api.Page;
import io.tallow.sql.api.Pages;
import io.tallow.sql.plan.Plan;
import java.util.concurrent.CompletableFuture;

/**
 * Sorts its whole input. Under a LIMIT it drops hopeless rows as it goes, so memory stays small.
 */
final class SortPages implements Pages {
  private final Execution execution;
  private final Pages input;
  private final Plan.Sort sort;
  private final HeldRows held;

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
    return page.last() || rows / 2 <= sort.keep()
        ? CompletableFuture.completedFuture(rows)
        : best().thenApply(held::add);
  }

  private CompletableFuture<Page> best() {
    return execution.work(
        held.values(), () -> Sorter.sort(held.removeAll(), sort.keys(), sort.keep()));
  }
}
