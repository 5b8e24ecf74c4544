package io.tallow.gateway.endpoints;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.tallow.gateway.http.Response;
import io.tallow.sql.api.Backend;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Lets go of a result as soon as its statement is stopped, even if the client reads nothing. */
final class Interruptible implements Response.Rest {
  private Response.Rest rest;

  Interruptible(Backend backend, Response.Rest result) {
    rest = result;
    backend
        .interruption()
        .thenAccept(reason -> {
          rest = () -> failedFuture(reason);
          backend.close();
        });
  }

  @Override
  public CompletableFuture<Optional<ByteBuffer>> next() {
    return rest.next();
  }
}
