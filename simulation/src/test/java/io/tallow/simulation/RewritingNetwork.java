package io.tallow.simulation;

import io.tallow.wire.Address;
import io.tallow.wire.Request;
import io.tallow.wire.runtime.Network;
import io.tallow.wire.runtime.Stamp;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;

/** Lets a test plant a fault in the requests that a node gets. */
record RewritingNetwork(Network real, UnaryOperator<Request<?>> rewrite) implements Network {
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
    real.serve(request -> handler.handle(rewrite.apply(request)));
  }
}
