package io.tallow.coordinator.procedures;

import io.tallow.wire.Done;
import io.tallow.wire.runtime.Loop;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Works through items with a fixed number under way, so that one slow item holds up no others. */
public final class Parallel<T> {
  static final int WIDTH = 64;

  private final Loop loop;
  private final Iterator<T> items;
  private final Function<T, CompletableFuture<?>> work;
  private final CompletableFuture<Done> ended = new CompletableFuture<>();
  private int underWay;
  private @Nullable Throwable firstFailure;

  private Parallel(Loop loop, Iterator<T> items, Function<T, CompletableFuture<?>> work) {
    this.loop = loop;
    this.items = items;
    this.work = work;
  }

  /** After a failure it begins no more, and fails once the others have ended. */
  public static <T> CompletableFuture<Done> each(
      Loop loop, Iterator<T> items, Function<T, CompletableFuture<?>> work) {
    var parallel = new Parallel<>(loop, items, work);
    parallel.advance();
    return parallel.ended;
  }

  /** The same, and gives the results in the order of the items. */
  public static <T, R> CompletableFuture<List<R>> map(
      Loop loop, List<T> items, Function<T, CompletableFuture<R>> work) {
    List<CompletableFuture<R>> results = new ArrayList<>();
    return each(
            loop,
            items.iterator(),
            item -> {
              results.add(work.apply(item));
              return results.getLast();
            })
        .thenApply(_ -> results.stream().map(CompletableFuture::join).toList());
  }

  /** One after another. */
  public static <T> CompletableFuture<Done> inTurn(
      Collection<T> items, Function<T, CompletableFuture<?>> work) {
    CompletableFuture<Done> done = CompletableFuture.completedFuture(Done.DONE);
    for (T item : items) {
      done = done.thenCompose(_ -> work.apply(item)).thenApply(_ -> Done.DONE);
    }
    return done;
  }

  private void advance() {
    while (firstFailure == null && underWay < WIDTH && items.hasNext()) {
      underWay++;
      CompletableFuture.completedFuture(items.next())
          .thenCompose(item -> work.apply(item).thenApply(_ -> Done.DONE))
          .whenCompleteAsync(
              (_, failure) -> {
                underWay--;
                firstFailure = firstFailure == null ? failure : firstFailure;
                advance();
              },
              loop);
    }
    if (underWay == 0 && firstFailure != null) {
      ended.completeExceptionally(firstFailure);
    } else if (underWay == 0) {
      ended.complete(Done.DONE);
    }
  }
}
