package io.tallow.sql.run;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.expression.Vector;
import io.tallow.sql.api.Page;
import io.tallow.sql.api.Pages;
import io.tallow.sql.plan.Plan;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Sorts stored rows that neither fit in memory nor can be cut into {@link SortParts}. It reads them
 * several times, and each pass gives the next stretch of the order. Rows that tie at the start of a
 * stretch are in order as they come, so there can be any number of them.
 *
 * <p>If a key is a field, a write between two passes could move a row across a boundary, so that it
 * came twice or never. Each pass then checks that what lies before its stretch is just what has
 * been given.
 */
final class SortPasses implements Pages {
  /** A stretch that outgrows the first share of the memory is cut back to the second. */
  private static final int MOST_SHARE = 3;

  private static final int KEPT_SHARE = 4;

  private final Execution execution;
  private final Plan.Sort sort;
  private final HeldRows ready;
  private final HeldRows stretch;
  private final ExpiringRows expiring;
  private Pages pass;
  private @Nullable Boundary start;
  private @Nullable Boundary end;
  private long rowsGiven;
  private long digestGiven;

  /** The digest of the rows of earlier passes, less that of those which this one has met again. */
  private long digestUnmet;

  SortPasses(Execution execution, Plan.Sort sort) {
    this.execution = execution;
    this.sort = sort;
    this.ready = new HeldRows(execution, sort.types());
    this.stretch = new HeldRows(execution, sort.types());
    this.expiring = new ExpiringRows(execution, sort.input());
    this.pass = () -> expiring.read().thenCompose(_ -> beginPass().next());
  }

  private Pages beginPass() {
    pass = expiring.pass();
    return pass;
  }

  /** Reads until it has rows, so that the time allowed for a page counts all of that. */
  @Override
  public CompletableFuture<Page> next() {
    var latest = new AtomicReference<>(HeldRows.none(sort.types()));
    Pages untilRows =
        () ->
            pass.next()
                .thenCompose(page ->
                    execution.work(stretch.values() + HeldRows.valuesIn(page), () -> take(page)))
                .thenApply(rows -> {
                  latest.set(rows);
                  return rows.range(0, 0, rows.last() || rows.size() > 0);
                });
    return Draining.forEach(untilRows, page -> completedFuture(page)).thenApply(_ -> latest.get());
  }

  private Page take(Page page) {
    Page later = page;
    if (start != null) {
      digestUnmet -= digest(start.before(page));
      if (!hasEnough()) {
        ready.add(start.at(page));
      }
      later = start.after(page);
    }
    stretch.add(end == null ? later : end.before(later));
    if (stretch.values() > execution.mostHeld() / MOST_SHARE) {
      shorten();
    }
    if (page.last()) {
      return endPass();
    }
    // The rows that complete a LIMIT wait for the check, since nobody would ask for it later.
    return hasEnough() ? HeldRows.none(sort.types()).range(0, 0, false) : give(false);
  }

  private boolean hasEnough() {
    return rowsGiven + ready.rows() >= sort.keep();
  }

  private void shorten() {
    int kept = (int) (execution.mostHeld() / KEPT_SHARE * stretch.rows() / stretch.values());
    Page sorted = Sorter.sort(stretch.removeAll(), sort.keys(), kept + 1L);
    end = new Boundary(sorted, kept, sort.keys());
    stretch.add(end.before(sorted));
  }

  private Page endPass() {
    if (digestUnmet != 0 && SortParts.canWritesReorder(sort)) {
      throw new TallowException(
          ErrorCode.UNAVAILABLE,
          "rows changed while they were sorted in several passes; run the query again, or"
              + " narrow it to times that are no longer written and not about to expire");
    }
    ready.add(Sorter.sort(stretch.removeAll(), sort.keys(), sort.keep()));
    Page rows = give(end == null || hasEnough());
    start = end;
    end = null;
    digestUnmet = digestGiven;
    if (rows.last()) {
      expiring.clear();
    }
    beginPass();
    return rows;
  }

  private Page give(boolean isLast) {
    Page rows = ready.removeAll();
    rowsGiven += rows.size();
    digestGiven += digest(rows);
    return rows.range(0, rows.size(), isLast);
  }

  /** A sum over the rows, so their order does not count. */
  private static long digest(Page page) {
    long sum = 0;
    for (int row = 0; row < page.size(); row++) {
      long hash = 1;
      for (Vector column : page.columns()) {
        hash = column.isNull(row) ? mix(~hash, 1) : mix(hash, bitsOf(column, row));
      }
      sum += hash;
    }
    return sum;
  }

  private static long bitsOf(Vector column, int row) {
    return switch (column) {
      case Vector.Longs longs -> longs.values()[row];
      case Vector.Doubles doubles -> Double.doubleToLongBits(doubles.values()[row]);
      case Vector.Texts texts -> texts.get(row).chars().asLongStream().reduce(1, SortPasses::mix);
    };
  }

  private static long mix(long hash, long bits) {
    return HashCommon.murmurHash3(HashCommon.mix(hash) + bits);
  }
}
