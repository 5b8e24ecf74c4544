package io.tallow.engine.correction;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.model.expression.Rows;
import io.tallow.model.memory.Scratch;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Hands on a scan's rows in slices whose work takes bounded memory. A page is bounded by what it
 * holds, but an UPDATE can make each of its rows any number of times larger. So each slice is sized
 * by what the last one took.
 */
final class SlicedRows {
  static final int SLICE_BYTES = 512 << 10;
  private static final int GROWTH = 8;

  private final Editor.Reader reader;
  private final PagedRows pages;
  private final int mostRows;
  private @Nullable Rows page;
  private long pageBytes;
  private int position;
  private int sliceRows = GROWTH;

  SlicedRows(Editor.Reader reader, PagedRows pages, int valuesPerRow) {
    this.reader = reader;
    this.pages = pages;
    mostRows = Math.max(GROWTH, SLICE_BYTES / Long.BYTES / (valuesPerRow + 1));
  }

  long heldBytes() {
    return page == null ? 0 : pageBytes;
  }

  /**
   * Takes one step, and gives whether there are more.
   *
   * @param use returns how many of a slice's rows it has dealt with. If it finds no memory, it gets
   *     the same rows again in smaller slices.
   */
  CompletableFuture<Boolean> next(ToIntFunction<Rows> use) {
    Rows current = page;
    if (current == null) {
      return pages.next(this::begin).thenApply(_ -> hasMore());
    }
    return reader.compute(() -> handOn(current, use)).exceptionallyCompose(this::tryFewer);
  }

  private void begin(PagedRows.Page read) {
    page = read;
    pageBytes = read.heapBytes();
    position = 0;
  }

  private boolean handOn(Rows current, ToIntFunction<Rows> use) {
    int end = Math.min(current.size(), position + sliceRows);
    int done = use.applyAsInt(current.subset(IntStream.range(position, end).toArray()));
    long fitting = (long) done * SLICE_BYTES / (Scratch.used() + 1);
    sliceRows = Math.clamp(fitting, 1, Math.min(mostRows, GROWTH * sliceRows));
    position += done;
    page = position < current.size() ? current : null;
    return hasMore();
  }

  private CompletableFuture<Boolean> tryFewer(Throwable failure) {
    ErrorCode code = TallowException.of(failure).code();
    if (sliceRows == 1 || (code != ErrorCode.LIMIT_EXCEEDED && code != ErrorCode.OVERLOADED)) {
      return failedFuture(failure);
    }
    sliceRows = Math.ceilDiv(sliceRows, GROWTH);
    return completedFuture(true);
  }

  private boolean hasMore() {
    return page != null || pages.hasMore();
  }
}
