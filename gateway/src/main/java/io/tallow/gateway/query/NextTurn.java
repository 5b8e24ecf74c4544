package io.tallow.gateway.query;

import io.tallow.wire.Done;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a statement does after a wait. It runs in the statement's next turn on the loop, whose
 * memory is charged to the statement, and fails if the statement was stopped meanwhile.
 *
 * <p>It is its own callback, task and turn. A gateway runs this code too seldom to keep it in the
 * processor's cache, and each further object and future would cost microseconds.
 *
 * @param <A> what it waits for
 * @param <T> what it gives
 */
abstract class NextTurn<A, T>
    implements BiConsumer<@Nullable A, @Nullable Throwable>, Runnable, Supplier<Done> {
  final RunningStatement statement;
  final CompletableFuture<T> result = new CompletableFuture<>();
  private @Nullable A value;
  private @Nullable Throwable failure;

  NextTurn(RunningStatement statement) {
    this.statement = statement;
  }

  /** Takes what was awaited. It may throw. */
  abstract void goOn(A awaited);

  void fail(Throwable cause) {
    result.completeExceptionally(cause);
  }

  final CompletableFuture<T> after(CompletableFuture<? extends A> awaited) {
    awaited.whenComplete(this);
    return result;
  }

  @Override
  public final void accept(@Nullable A awaited, @Nullable Throwable cause) {
    value = awaited;
    failure = cause;
    statement.inTurn(this);
  }

  @Override
  public final void run() {
    var _ = statement.isWorking() ? statement.charged(this) : get();
  }

  @Override
  @SuppressWarnings("NullAway") // The value is null only if the awaited future's was.
  public final Done get() {
    Throwable cause = statement.job().isStopped() ? statement.job().reason() : failure;
    try {
      if (cause == null) {
        goOn(value);
      }
    } catch (RuntimeException | Error thrown) {
      cause = thrown;
    }
    if (cause != null) {
      fail(cause);
    }
    return Done.DONE;
  }
}
