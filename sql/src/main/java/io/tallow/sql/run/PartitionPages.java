package io.tallow.sql.run;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.model.expression.ValueType;
import io.tallow.sql.api.Page;
import io.tallow.sql.api.Pages;
import io.tallow.sql.plan.Expressions;
import io.tallow.sql.plan.Plan;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Cuts sorted rows into pages of a few whole partitions. A step that needs all rows of a partition
 * can thus work page by page, and only the largest partition has to fit in memory. The last page is
 * empty only if there are no rows at all, and no other is empty.
 */
final class PartitionPages implements Pages {
  private static final int ROWS_IN_BATCH = 16_384;

  private final Execution execution;
  private final Pages sorted;
  private final List<Plan.SortKey> partition;
  private final Deque<Page> ready = new ArrayDeque<>();

  /** The last partition so far, which may go on in the next page. */
  private final HeldRows open;

  private @Nullable Boundary openKey;

  PartitionPages(
      Execution execution, Pages sorted, List<ValueType> types, List<Plan.SortKey> partition) {
    this.execution = execution;
    this.sorted = sorted;
    this.partition = partition;
    this.open = new HeldRows(execution, types);
  }

  /** Sorts the input first, by the partition and then by the order. */
  static Pages of(
      Execution execution,
      Pages input,
      List<ValueType> types,
      List<Plan.SortKey> partition,
      List<Plan.SortKey> order) {
    List<Plan.SortKey> keys = Expressions.concat(partition, order);
    // Scans give each series in the order of time, so gathering often leaves nothing to sort.
    UnaryOperator<Page> sorting =
        rows -> Sorter.sort(Sorter.gather(rows, partition), keys, rows.size());
    if (partition.isEmpty()) {
      HeldRows all = new HeldRows(execution, types);
      return () ->
          all.addAll(input)
              .thenCompose(_ -> execution.work(all.values(), () -> sorting.apply(all.removeAll())));
    }
    Pages inOrder = new ExternalSort(execution, types, keys, sorting).sort(input);
    return new PartitionPages(execution, inOrder, types, partition);
  }

  @Override
  public CompletableFuture<Page> next() {
    Page batch = ready.poll();
    if (batch != null) {
      execution.release(HeldRows.valuesIn(batch));
      return completedFuture(batch);
    }
    Pages untilReady =
        () ->
            sorted
                .next()
                .thenCompose(page -> execution.work(HeldRows.valuesIn(page), () -> cut(page)));
    return Draining.forEach(untilReady, CompletableFuture::completedFuture)
        .thenCompose(_ -> next());
  }

  /** Returns an empty page, which is the last if a batch is ready. */
  private Page cut(Page rows) {
    int[] starts = Sorter.runStarts(rows, partition);
    int from = 0;
    for (int i = 0; i < starts.length; i++) {
      boolean startsAnother = i > 0 || (openKey != null && openKey.sideOf(rows, 0) != 0);
      boolean mayGoOn = i == starts.length - 1 && !rows.last();
      if (startsAnother && (mayGoOn || open.rows() + starts[i] - from >= ROWS_IN_BATCH)) {
        close(rows.range(from, starts[i], false));
        from = starts[i];
      }
    }
    if (rows.last()) {
      close(rows.range(from, rows.size(), true));
    } else if (rows.size() > 0) {
      open.add(rows.range(from, rows.size(), false));
      openKey = new Boundary(rows, rows.size() - 1, partition);
    }
    return rows.range(0, 0, !ready.isEmpty());
  }

  private void close(Page end) {
    open.add(end);
    Page batch = open.removeAll();
    execution.keep(HeldRows.valuesIn(batch));
    ready.add(batch.range(0, batch.size(), end.last()));
  }
}
