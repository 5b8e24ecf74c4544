package io.tallow.sql.api;

import io.tallow.model.StatementTry;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** One try's dealings with its idempotency key, which all gateways share. */
public interface KeyedTry {
  /** Takes the key, or else gives the earlier try that has it. */
  CompletableFuture<Optional<StatementTry>> begin();

  /** Never fails: an end that cannot be noted leaves the try's outcome unknown to later ones. */
  CompletableFuture<?> end(StatementTry.Phase phase, String outcome);
}
