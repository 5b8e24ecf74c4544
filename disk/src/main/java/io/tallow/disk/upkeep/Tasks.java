package io.tallow.disk.upkeep;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.Done;
import io.tallow.wire.runtime.Loop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Runs repair's tasks, and counts the ones that failed: none of them stops the others. */
final class Tasks {
  private Tasks() {}

  /** Runs a task for each item, one after another, and adds up their counts. */
  static <T> CompletableFuture<Integer> inSequence(
      Loop loop, List<T> items, Function<T, CompletableFuture<Integer>> task) {
    CompletableFuture<Integer> total = CompletableFuture.completedFuture(0);
    for (T item : items) {
      total = total.thenComposeAsync(sum -> task.apply(item).thenApply(count -> sum + count), loop);
    }
    return total;
  }

  static CompletableFuture<Integer> sum(List<CompletableFuture<Integer>> counts) {
    return CompletableFuture.allOf(counts.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> counts.stream().mapToInt(CompletableFuture::join).sum());
  }

  static CompletableFuture<Integer> countFailure(CompletableFuture<?> task) {
    return task.handle((_, failure) -> failure == null ? 0 : 1);
  }

  static CompletableFuture<Done> requireNone(CompletableFuture<Integer> failures, String what) {
    return failures.thenApply(count -> {
      if (count > 0) {
        throw new TallowException(ErrorCode.UNAVAILABLE, count + " " + what + " failed");
      }
      return Done.DONE;
    });
  }
}
