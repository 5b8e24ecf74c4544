package io.tallow.simulation;

import io.tallow.wire.Address;
import io.tallow.wire.DiskRequest;
import io.tallow.wire.Request;
import io.tallow.wire.StorageRequest;
import io.tallow.wire.runtime.Network;
import io.tallow.wire.runtime.Network.Handler;
import io.tallow.wire.runtime.Stamp;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/**
 * A storage node's network, on which a test can drop or hold calls, and change what the node
 * answers and stores.
 */
record DistortingNetwork(
    Network real,
    UnaryOperator<Object> distortion,
    UnaryOperator<byte[]> objects,
    Predicate<Request<?>> isHeld,
    Supplier<CompletableFuture<?>> release)
    implements Network {
  @Override
  public <R> CompletableFuture<R> call(Address to, Request<R> request, Duration timeout) {
    Request<R> sent = distorted(request);
    return isHeld.test(request)
        ? release.get().thenCompose(_ -> real.call(to, sent, timeout))
        : real.call(to, sent, timeout);
  }

  @SuppressWarnings("unchecked") // The request keeps its class.
  private <R> Request<R> distorted(Request<R> request) {
    return request instanceof DiskRequest.PutObject put
        ? (Request<R>)
            new DiskRequest.PutObject(
                put.regionId(), put.name(), objects.apply(put.bytes()), put.to(), put.freesRoom())
        : request;
  }

  @Override
  public Stamp stamp() {
    return real.stamp();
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
