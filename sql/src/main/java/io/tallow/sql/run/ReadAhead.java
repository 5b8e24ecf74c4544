package io.tallow.sql.run;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tallow.sql.api.Page;
import io.tallow.sql.api.Pages;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * Gives its first page only once the result has ended or is large. So a small result from many
 * tables can still start again when the last of them has changed.
 */
public final class ReadAhead implements Pages {
  private static final long MOST_VALUES = 64 << 10;

  private final Execution execution;
  private final Queue<Page> waiting = new ArrayDeque<>();
  private long values;

  public ReadAhead(Execution execution) {
    this.execution = execution;
  }

  @Override
  public CompletableFuture<Page> next() {
    if (!waiting.isEmpty()) {
      return completedFuture(waiting.remove());
    }
    return values > MOST_VALUES
        ? execution.next()
        : Draining.until(() -> execution.next().thenApply(this::keep))
            .thenApply(_ -> waiting.remove());
  }

  /** Tells whether enough has been read. */
  private boolean keep(Page page) {
    waiting.add(page);
    values += HeldRows.valuesIn(page);
    execution.hold(values);
    return page.last() || values > MOST_VALUES;
  }
}
