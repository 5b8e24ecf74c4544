package io.tallow.engine.scan;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BiFunction;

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

  /**
   * Works on some items in at most so many lanes, each of which takes consecutive items one at a
   * time. The work is given its lane's number. The results are in the order of the items.
   */
  public static <T, R> CompletableFuture<List<R>> inLanes(
      List<T> items, int mostLanes, BiFunction<Integer, T, CompletableFuture<R>> work) {
    int lanes = Math.min(mostLanes, items.size());
    List<CompletableFuture<R>> results = new ArrayList<>(items.size());
    for (int lane = 0; lane < lanes; lane++) {
      int own = lane;
      CompletableFuture<?> previous = completedFuture(lane);
      for (T item : items.subList(items.size() * lane / lanes, items.size() * (lane + 1) / lanes)) {
        results.add(previous.thenCompose(_ -> work.apply(own, item)));
        previous = results.getLast();
      }
    }
    return all(results);
  }

  private static <T> List<T> resultsOf(List<CompletableFuture<T>> done) {
    List<T> results = new ArrayList<>(done.size());
    for (int i = 0; i < done.size(); i++) {
      results.add(done.get(i).resultNow());
    }
    return results;
  }
}
