package io.tallow.sql.api;

import io.tallow.model.StatementTry;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** One try's dealings with its idempotency key, which all gateways share. */
public interface KeyedTry {
  /** Takes the key, or else gives the earlier try that has it. */
  CompletableFuture<Optional<StatementTry>> begin();

  /**
   * Completes once every later try will get this tag. If it fails, they may get it all the same.
   */
  CompletableFuture<?> succeed(String commandTag);

  /** Notes a failure. It never fails itself: later tries learn of it as soon as they can. */
  CompletableFuture<?> fail(StatementTry.Phase phase, String outcome);
}
