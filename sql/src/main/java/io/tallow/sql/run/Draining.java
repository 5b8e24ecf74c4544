package io.tallow.sql.run;

import io.tallow.sql.api.Page;
import io.tallow.sql.api.Pages;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** Reads pages to their end. */
public final class Draining {
  private Draining() {}

  /** Asks for each page once the previous one is handled, without growing the stack. */
  public static CompletableFuture<Boolean> forEach(
      Pages pages, Function<Page, ? extends CompletableFuture<?>> handler) {
    return until(
        () -> pages.next().thenCompose(page -> handler.apply(page).thenApply(_ -> page.last())));
  }

  /** Repeats a step until it gives true, without growing the stack. */
  public static CompletableFuture<Boolean> until(Supplier<CompletableFuture<Boolean>> step) {
    while (true) {
      CompletableFuture<Boolean> ended = step.get();
      if (!ended.isDone() || ended.isCompletedExceptionally() || ended.join()) {
        return ended.thenCompose(
            last -> last ? CompletableFuture.completedFuture(true) : until(step));
      }
    }
  }
}
