package io.tallow.sql.run;

import io.tallow.sql.api.Page;
import io.tallow.sql.api.Pages;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Cuts large pages into small ones, so that what is computed from each stays small too. */
final class Slices implements Pages {
  private static final int VALUES_IN_SLICE = 1 << 18;

  private final Pages input;
  private final int rowsInSlice;
  private @Nullable Page current;
  private int position;

  /** {@code width} is the number of values that each row will become. */
  Slices(Pages input, int width) {
    this(input, VALUES_IN_SLICE, width);
  }

  private Slices(Pages input, int values, int width) {
    this.input = input;
    this.rowsInSlice = Math.max(1, values / Math.max(1, width));
  }

  static Slices ofRows(Pages input, int rows) {
    return new Slices(input, rows, 1);
  }

  @Override
  public CompletableFuture<Page> next() {
    return current == null
        ? input.next().thenApply(this::slice)
        : CompletableFuture.completedFuture(slice(current));
  }

  private Page slice(Page page) {
    int from = position;
    int to = Math.min(page.size(), from + rowsInSlice);
    boolean usedUp = to == page.size();
    current = usedUp ? null : page;
    position = usedUp ? 0 : to;
    return page.range(from, to, usedUp && page.last());
  }
}
