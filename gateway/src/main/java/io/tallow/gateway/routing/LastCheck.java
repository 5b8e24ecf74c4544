package io.tallow.gateway.routing;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** What a statement must find true after its correction is staged, for it to commit (S20). */
public final class LastCheck {
  private final Supplier<CompletableFuture<?>> check;
  private CompletableFuture<?> latest = completedFuture(true);

  public LastCheck(Supplier<CompletableFuture<?>> check) {
    this.check = check;
  }

  /** A delayed copy of an order can stage it again, which an earlier check does not cover. */
  CompletableFuture<?> start() {
    latest = latest.handle((_, _) -> check).thenCompose(Supplier::get);
    return latest;
  }

  CompletableFuture<?> latest() {
    return latest;
  }

  /** Gives the outcome once no check runs, with the check's error if that caused a rollback. */
  <T> CompletableFuture<T> explain(CompletableFuture<T> outcome) {
    return outcome.exceptionallyCompose(failure ->
        (TallowException.of(failure).code() == ErrorCode.SERIALIZATION_FAILURE
                ? latest
                : latest.handle((_, _) -> failure))
            .thenCompose(_ -> failedFuture(failure)));
  }
}
