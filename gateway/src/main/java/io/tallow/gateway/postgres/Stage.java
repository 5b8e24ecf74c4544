package io.tallow.gateway.postgres;

import io.tallow.model.TallowException;
import java.util.concurrent.CompletableFuture;

/** What a connection does with its messages at present. */
interface Stage {
  /** Completes with the stage for the next message. A failure ends the connection. */
  CompletableFuture<? extends Stage> handle(Message message);

  /** The error that ends the connection, with what the client must know of unfinished work. */
  default TallowException lastError(TallowException reason) {
    return reason;
  }
}
