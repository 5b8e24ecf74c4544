package io.tallow.engine.scan;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** What {@link CompletableFuture} lacks. */
public final class Futures {
  private Futures() {}

  /** Gives all results in order, once all are there. */
  public static <T> CompletableFuture<List<T>> all(List<CompletableFuture<T>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> {
          List<T> results = new ArrayList<>(futures.size());
          futures.forEach(future -> results.add(future.resultNow()));
          return results;
        });
  }
}
