package io.tallow.sql.run;

import io.tallow.sql.api.Page;
import io.tallow.sql.api.Pages;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Plan;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Sorts its whole input, and then computes a window's functions for a few partitions at a time. So
 * their working memory stays small, and rows that have gone on no longer count here.
 */
final class WindowPages implements Pages {
  private static final int ROWS_IN_BATCH = 16_384;

  private final Execution execution;
  private final Pages input;
  private final Plan.Window window;
  private final Deque<Page> batches = new ArrayDeque<>();

  WindowPages(Execution execution, Pages input, Plan.Window window) {
    this.execution = execution;
    this.input = input;
    this.window = window;
  }

  @Override
  public CompletableFuture<Page> next() {
    Page batch = batches.poll();
    if (batch == null) {
      HeldRows held = new HeldRows(execution, window.input().types());
      return held.addAll(input)
          .thenCompose(_ -> execution.work(held.values(), () -> cut(held.removeAll())))
          .thenCompose(_ -> next());
    }
    long values = HeldRows.valuesIn(batch);
    return execution.work(
        values * (1 + window.calls().size()),
        () -> {
          Page result = WindowFunctions.apply(execution, window, batch);
          execution.release(values);
          return result;
        });
  }

  private Deque<Page> cut(Page unsorted) {
    List<Plan.SortKey> keys = Expressions.concat(window.partition(), window.order());
    // Scans give each series in the order of time, so gathering often leaves nothing to sort.
    Page rows = Sorter.sort(Sorter.gather(unsorted, window.partition()), keys, unsorted.size());
    int from = 0;
    for (int start : Sorter.runStarts(rows, window.partition())) {
      if (start - from >= ROWS_IN_BATCH) {
        add(rows.range(from, start, false));
        from = start;
      }
    }
    add(rows.range(from, rows.size(), true));
    return batches;
  }

  private void add(Page batch) {
    execution.keep(HeldRows.valuesIn(batch));
    batches.add(batch);
  }
}
