package io.tallow.disk.io;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.Done;
import io.tallow.wire.runtime.Loop;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Runs a few asynchronous tasks at a time, in order, and refuses more than its queue holds. */
public final class WorkLimit {
  private final Loop loop;
  private final int mostRunning;
  private final int mostWaiting;
  private final SequencedSet<Runnable> waiting = new LinkedHashSet<>();
  private int running;

  public WorkLimit(Loop loop, int mostRunning, int mostWaiting) {
    this.loop = loop;
    this.mostRunning = mostRunning;
    this.mostWaiting = mostWaiting;
  }

  /** Cancelling the future drops a task that has not begun. */
  public <T> CompletableFuture<T> run(Supplier<CompletableFuture<T>> task) {
    CompletableFuture<Done> turn = new CompletableFuture<>();
    CompletableFuture<T> ended = turn.thenCompose(_ -> task.get());
    // A copy, since a cancelled stage would not pass the turn on.
    CompletableFuture<T> result = ended.whenComplete((_, _) -> passTurn()).copy();
    if (running < mostRunning) {
      running++;
      turn.complete(Done.DONE);
    } else if (waiting.size() < mostWaiting) {
      Runnable begin = () -> turn.complete(Done.DONE);
      waiting.add(begin);
      result.whenComplete((_, _) -> waiting.remove(begin));
    } else {
      return CompletableFuture.failedFuture(
          new TallowException(ErrorCode.OVERLOADED, "the disk node has too much work queued"));
    }
    return result;
  }

  private void passTurn() {
    if (waiting.isEmpty()) {
      running--;
    } else {
      loop.execute(waiting.removeFirst());
    }
  }
}
