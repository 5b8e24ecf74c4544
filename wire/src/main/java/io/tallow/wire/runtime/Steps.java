package io.tallow.wire.runtime;

import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A request that goes through several steps on one loop, and the future of its result.
 *
 * <p>The subclass holds all of the request's state, and each step is a plain method. Most things
 * that a step might wait for are ready at once, and the next step then follows without a dependent
 * future. A step that throws fails the request.
 */
public abstract class Steps<R> extends CompletableFuture<R> {
  private boolean ended;

  /** Gives back what the request holds. It runs once, before anybody hears the result. */
  protected abstract void release();

  /** Unlike {@link #isDone}, this stays false when the caller merely cancels the future. */
  protected final boolean hasEnded() {
    return ended;
  }

  protected final void succeed(R result) {
    if (end()) {
      complete(result);
    }
  }

  protected void fail(Throwable failure) {
    if (end()) {
      completeExceptionally(failure);
    }
  }

  /** Runs a step, unless the request has ended. */
  protected final void run(Runnable step) {
    try {
      if (!ended) {
        step.run();
      }
    } catch (RuntimeException | Error failure) {
      fail(failure);
    }
  }

  /** Runs a step with a future's value, unless the request has ended by then. */
  protected final <T extends @Nullable Object> void after(
      CompletableFuture<T> awaited, Consumer<T> step) {
    after(awaited, step, null);
  }

  /** The same, with another step in case the future fails. */
  protected final <T extends @Nullable Object> void after(
      CompletableFuture<T> awaited, Consumer<T> step, @Nullable Consumer<Throwable> otherwise) {
    if (awaited.isDone() && !awaited.isCompletedExceptionally()) {
      run(step, awaited.join());
      return;
    }
    awaited.whenComplete((value, failure) -> {
      if (failure == null) {
        run(step, value);
      } else {
        run(otherwise == null ? this::fail : otherwise, failure);
      }
    });
  }

  private <T extends @Nullable Object> void run(Consumer<T> step, T value) {
    try {
      if (!ended) {
        step.accept(value);
      }
    } catch (RuntimeException | Error failure) {
      fail(failure);
    }
  }

  private boolean end() {
    if (ended) {
      return false;
    }
    ended = true;
    release();
    return true;
  }
}
