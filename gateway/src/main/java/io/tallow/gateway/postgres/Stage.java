package io.tallow.gateway.postgres;

import java.util.concurrent.CompletableFuture;

/** What a connection does with its messages at present. */
interface Stage {
  /** Completes with the stage for the next message. A failure ends the connection. */
  CompletableFuture<? extends Stage> handle(Message message);
}
