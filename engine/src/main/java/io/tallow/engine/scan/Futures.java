package io.tallow.engine.scan;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/** What {@link CompletableFuture} lacks. */
public final class Futures {
  private Futures() {}

  /** Gives all results in order, once all are there. */
  public static <T> CompletableFuture<List<T>> all(List<CompletableFuture<T>> futures) {
    for (int i = 0; i < futures.size(); i++) {
      if (futures.get(i).state() != Future.State.SUCCESS) {
        return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
            .thenApply(_ -> resultsOf(futures));
      }
    }
    return completedFuture(resultsOf(futures));
  }

  private static <T> List<T> resultsOf(List<CompletableFuture<T>> done) {
    List<T> results = new ArrayList<>(done.size());
    for (int i = 0; i < done.size(); i++) {
      results.add(done.get(i).resultNow());
    }
    return results;
  }
}
