package io.tallow.simulation;

import io.tallow.wire.Address;
import io.tallow.wire.Request;
import io.tallow.wire.runtime.Network;
import io.tallow.wire.runtime.Stamp;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** A node's network, on which a test can hold the requests that arrive. */
record HoldingNetwork(
    Network real, Predicate<Request<?>> isHeld, Supplier<CompletableFuture<?>> release)
    implements Network {
  @Override
  public <R> CompletableFuture<R> call(Address to, Request<R> request, Duration timeout) {
    return real.call(to, request, timeout);
  }

  @Override
  public Stamp stamp() {
    return real.stamp();
  }

  @Override
  public void serve(Handler handler) {
    real.serve(request ->
        isHeld.test(request)
            ? release.get().thenCompose(_ -> handler.handle(request))
            : handler.handle(request));
  }
}
