package io.tallow.simulation;

import io.tallow.wire.Address;
import io.tallow.wire.DiskRequest;
import io.tallow.wire.Request;
import io.tallow.wire.StorageRequest;
import io.tallow.wire.runtime.Network;
import io.tallow.wire.runtime.Network.Handler;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * A storage node's network, on which a test can drop or hold calls, and change what the node
 * answers.
 */
record DistortingNetwork(
    Network real,
    UnaryOperator<Object> distortion,
    Predicate<Request<?>> isHeld,
    Supplier<CompletableFuture<?>> release)
    implements Network {
  @Override
  public <R> CompletableFuture<R> call(Address to, Request<R> request, Duration timeout) {
    return isHeld.test(request)
        ? release.get().thenCompose(_ -> real.call(to, request, timeout))
        : real.call(to, request, timeout);
  }

  @Override
  public void serve(Handler handler) {
    real.serve(request -> {
      CompletableFuture<?> work = handler.handle(holdable(request));
      return Network.passCancel(work.thenApply(distortion), work);
    });
  }

  /** A test holds a node's scans by holding its confirmations, so the node must make those. */
  private Request<?> holdable(Request<?> request) {
    return request instanceof StorageRequest.Scan scan
            && isHeld.test(new DiskRequest.ConfirmOpen(0, 0))
        ? new StorageRequest.Scan(
            scan.targets(),
            scan.plan(),
            scan.caller(),
            scan.vouched(),
            scan.use(),
            false,
            scan.snapshot(),
            scan.cut())
        : request;
  }
}
