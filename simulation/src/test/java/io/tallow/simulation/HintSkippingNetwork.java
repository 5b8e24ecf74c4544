package io.tallow.simulation;

import io.tallow.wire.Address;
import io.tallow.wire.RegionRequest;
import io.tallow.wire.Request;
import io.tallow.wire.runtime.Network;
import io.tallow.wire.runtime.Stamp;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** The network of a node that can read a request for its load as release 0.5.0 does. */
record HintSkippingNetwork(Network real, BooleanSupplier skips) implements Network {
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
        handler.handle(
            request instanceof RegionRequest.ReportLoad && skips.getAsBoolean()
                ? new RegionRequest.ReportLoad()
                : request));
  }
}
