package io.tallow.sql.run;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.model.expression.ValueType;
import io.tallow.sql.api.Page;
import io.tallow.sql.api.Pages;
import io.tallow.sql.api.SpillFile;
import io.tallow.sql.plan.Plan;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Sorts any number of rows. Whenever they fill its share of the statement's memory, it sorts them
 * and spills that run to disk. In the end it merges the runs. Equal rows keep their order.
 */
final class ExternalSort {
  /** The sorted copy, the next round of the scan and the statement's other steps need the rest. */
  private static final int SHARE_OF_MEMORY = 4;

  /** A run has this many blocks, so that as many runs can be merged in the same memory. */
  private static final int RUNS_IN_A_MERGE = 64;

  private static final long LEAST_BLOCK_VALUES = 32;

  private final Execution execution;
  private final List<ValueType> types;
  private final List<Plan.SortKey> keys;
  private final UnaryOperator<Page> sorting;
  private final HeldRows held;
  private List<SpilledRows> runs = new ArrayList<>(0);
  private @Nullable SpillFile file;

  /** {@code sorting} orders a run by the keys, and may drop rows that cannot be in the result. */
  ExternalSort(
      Execution execution,
      List<ValueType> types,
      List<Plan.SortKey> keys,
      UnaryOperator<Page> sorting) {
    this.execution = execution;
    this.types = types;
    this.keys = keys;
    this.sorting = sorting;
    this.held = new HeldRows(execution, types);
  }

  static Pages of(
      Execution execution, Pages input, List<ValueType> types, List<Plan.SortKey> keys) {
    return new ExternalSort(execution, types, keys, rows -> Sorter.sort(rows, keys, rows.size()))
        .sort(input);
  }

  /** Gives all of the input in order, and reads it when the first page is asked for. */
  Pages sort(Pages input) {
    return Stages.later(() -> Draining.forEach(input, this::add).thenCompose(_ -> finish()));
  }

  /**
   * How many values it holds before it spills. Other sorts of the statement may be holding theirs.
   */
  private long share() {
    return (execution.room() + held.values()) / SHARE_OF_MEMORY;
  }

  int rowsHeld() {
    return held.rows();
  }

  boolean spillsWith(Page page) {
    return !page.last() && held.values() + HeldRows.valuesIn(page) > share();
  }

  boolean hasSpilled() {
    return file != null;
  }

  CompletableFuture<?> add(Page page) {
    boolean spills = spillsWith(page);
    held.add(page);
    if (!spills) {
      return completedFuture(page);
    }
    // The sorting may have dropped so many that there is no need.
    return sortHeld()
        .thenCompose(_ -> held.values() > share() / 2 ? spill() : completedFuture(null));
  }

  /** Gives up a sort that has not spilled. */
  void clear() {
    held.clear();
  }

  /** Sorts the rows in memory, which frees those that the sorting drops. */
  CompletableFuture<?> sortHeld() {
    return execution.work(held.values(), () -> held.add(sorting.apply(held.removeAll())));
  }

  private CompletableFuture<Void> spill() {
    file = file == null ? execution.backend().newSpillFile() : file;
    return newRun().add(held.all()).thenRun(held::clear);
  }

  private SpilledRows newRun() {
    long blockValues = Math.max(LEAST_BLOCK_VALUES, share() / RUNS_IN_A_MERGE);
    runs.add(new SpilledRows(execution::work, requireNonNull(file), types, blockValues));
    return runs.getLast();
  }

  /** Gives the rows that were added, in order. Unless it has spilled, they are one page. */
  CompletableFuture<Pages> finish() {
    return hasSpilled()
        ? sortHeld().thenCompose(_ -> spill()).thenCompose(_ -> merge())
        : completedFuture(
            () -> execution.work(held.values(), () -> sorting.apply(held.removeAll())));
  }

  private CompletableFuture<Pages> merge() {
    SpillFile source = requireNonNull(file);
    List<SpilledRows> all = runs;
    long block = all.stream().mapToLong(SpilledRows::largestBlock).max().orElseThrow();
    int atOnce = Math.clamp(share() / Math.max(1, block), 2, RUNS_IN_A_MERGE);
    if (all.size() <= atOnce) {
      Pages merged = new MergedPages(execution, types, keys, all);
      return completedFuture(() ->
          merged
              .next()
              .thenApply(page -> {
                if (page.last()) {
                  source.close();
                }
                return page;
              }));
    }
    file = execution.backend().newSpillFile();
    runs = new ArrayList<>();
    CompletableFuture<?> done = completedFuture(all);
    for (int from = 0; from < all.size(); from += atOnce) {
      List<SpilledRows> some = all.subList(from, Math.min(all.size(), from + atOnce));
      done =
          done.thenCompose(
              _ -> Draining.forEach(new MergedPages(execution, types, keys, some), newRun()::add));
    }
    return done.thenRun(source::close).thenCompose(_ -> merge());
  }
}
