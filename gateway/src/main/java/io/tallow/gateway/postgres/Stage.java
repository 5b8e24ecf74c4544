package io.tallow.gateway.postgres;

import io.tallow.model.TallowException;
import java.util.concurrent.CompletableFuture;

/** What a connection does with its messages at present. */
interface Stage {
  /** Completes with the stage for the next message. A failure ends the connection. */
  CompletableFuture<? extends Stage> handle(Message message);

  /** What is charged for its prepared statements. */
  default long preparedBytes() {
    return 0;
  }

  /** What a COPY holds while it waits for the client. */
  default long bytesOfWaitingCopy() {
    return 0;
  }

  /** The error that ends the connection, with what the client must know of unfinished work. */
  default TallowException lastError(TallowException reason) {
    return reason;
  }
}
