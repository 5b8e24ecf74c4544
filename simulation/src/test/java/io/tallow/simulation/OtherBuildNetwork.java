package io.tallow.simulation;

import io.tallow.model.version.VersionRange;
import io.tallow.wire.Address;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.Request;
import io.tallow.wire.runtime.Network;
import io.tallow.wire.runtime.Network.Handler;
import io.tallow.wire.runtime.Stamp;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** The network of a node that says that it is of another build. */
record OtherBuildNetwork(Network real, VersionRange versions) implements Network {
  @Override
  @SuppressWarnings("unchecked")
  public <R> CompletableFuture<R> call(Address to, Request<R> request, Duration timeout) {
    Request<?> sent =
        switch (request) {
          case CoordinatorRequest.Register r -> new CoordinatorRequest.Register(r.node(), versions);
          case CoordinatorRequest.AcquireLease r ->
              new CoordinatorRequest.AcquireLease(r.node(), r.attempt(), versions, r.mostRegions());
          case CoordinatorRequest.FetchCatalog r ->
              new CoordinatorRequest.FetchCatalog(
                  r.sinceIndex(),
                  r.linearizable(),
                  r.waitMillis(),
                  r.page(),
                  versions,
                  r.mayRefer(),
                  r.referredAt());
          default -> request;
        };
    return real.call(to, (Request<R>) sent, timeout);
  }

  @Override
  public boolean isUnreachable(Address node) {
    return real.isUnreachable(node);
  }

  @Override
  public Stamp stamp() {
    return real.stamp();
  }

  @Override
  public void serve(Handler handler) {
    real.serve(handler);
  }
}
