package io.tallow.disk.io;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.Done;
import io.tallow.wire.runtime.Loop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Runs a few asynchronous tasks at a time, in order, and refuses more than its queue holds. */
public final class WorkLimit {
  private final Loop loop;
  private final int mostRunning;
  private final int mostWaiting;
  private final Queue<Runnable> waiting = new ArrayDeque<>();
  private int running;

  public WorkLimit(Loop loop, int mostRunning, int mostWaiting) {
    this.loop = loop;
    this.mostRunning = mostRunning;
    this.mostWaiting = mostWaiting;
  }

  public <T> CompletableFuture<T> run(Supplier<CompletableFuture<T>> task) {
    CompletableFuture<Done> turn = new CompletableFuture<>();
    if (running < mostRunning) {
      running++;
      turn.complete(Done.DONE);
    } else if (waiting.size() < mostWaiting) {
      waiting.add(() -> turn.complete(Done.DONE));
    } else {
      return CompletableFuture.failedFuture(
          new TallowException(ErrorCode.OVERLOADED, "the disk node has too much work queued"));
    }
    return turn.thenCompose(_ -> task.get()).whenComplete((_, _) -> passTurn());
  }

  private void passTurn() {
    Runnable next = waiting.poll();
    if (next == null) {
      running--;
    } else {
      loop.execute(next);
    }
  }
}
