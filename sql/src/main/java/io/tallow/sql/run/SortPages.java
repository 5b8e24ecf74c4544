package io.tallow.sql.run;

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
 * stays small. Stored rows that would fill the memory are sorted in {@link SortParts}, or else in
 * {@link SortPasses}.
 */
final class SortPages implements Pages {
  /** The sorted copy, the next round of the scan and other queries need the rest. */
  private static final int SHARE_OF_MEMORY = 4;

  /** Passes cost more than parts, so they begin later. */
  private static final int SHARE_BEFORE_PASSES = 2;

  private final Execution execution;
  private final Pages input;
  private final Plan.Sort sort;
  private final HeldRows held;
  private int rowsAfterPruning;
  private @Nullable List<Plan.Sort> cut;
  private @Nullable Pages parts;

  SortPages(Execution execution, Pages input, Plan.Sort sort) {
    this.execution = execution;
    this.input = input;
    this.sort = sort;
    this.held = new HeldRows(execution, sort.types());
  }

  @Override
  public CompletableFuture<Page> next() {
    if (parts != null) {
      return parts.next();
    }
    return Draining.forEach(() -> input.next().thenCompose(this::endIfCut), this::add)
        .thenCompose(_ -> parts == null ? best(sort.skip()) : parts.next());
  }

  /** Gives the page, or an empty last one if parts or passes take over. */
  private CompletableFuture<Page> endIfCut(Page page) {
    long values = held.values() + HeldRows.valuesIn(page);
    boolean isFull = values > execution.mostHeld() / SHARE_BEFORE_PASSES;
    boolean isLarge = isFull || (!page.last() && values > execution.mostHeld() / SHARE_OF_MEMORY);
    if (isLarge && cut == null) {
      // Parts are smaller than what was too much, since rows are seldom spread evenly.
      return new SortParts(execution, sort, Math.max(1, (held.rows() + page.size()) / 2))
          .cut()
          .thenCompose(plans -> {
            cut = plans;
            return endIfCut(page);
          });
    }
    if (cut == null || cut.isEmpty() || (cut.size() == 1 && !isFull)) {
      return CompletableFuture.completedFuture(page);
    }
    held.clear();
    parts = cut.size() == 1 ? new SortPasses(execution, cut.getFirst()) : inTurn(cut);
    return CompletableFuture.completedFuture(HeldRows.none(sort.types()));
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
