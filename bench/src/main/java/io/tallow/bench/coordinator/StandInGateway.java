package io.tallow.bench.coordinator;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.CatalogDelta;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Probe;
import io.tallow.wire.Request;
import io.tallow.wire.node.CatalogReader;
import io.tallow.wire.node.CoordinatorClient;
import io.tallow.wire.runtime.Loop;
import java.util.List;
import java.util.function.Consumer;

/** Follows the catalog's feed as a real gateway does, and keeps only its place in it. */
final class StandInGateway extends StandIn {
  private static final int POLL_MILLIS = 500;

  private final Consumer<CatalogDelta> listener;
  private volatile long index;

  StandInGateway(
      NodeIdentity identity,
      Loop loop,
      CoordinatorClient coordinator,
      Consumer<CatalogDelta> listener,
      long index) {
    super(identity, loop, coordinator);
    this.listener = listener;
    this.index = index;
  }

  long index() {
    return index;
  }

  @Override
  void start() {
    register().thenRun(this::poll);
  }

  @Override
  Probe.Reply state() {
    return new Probe.Reply(identity.bootId(), 0, true, List.of());
  }

  @Override
  Object answer(Request<?> request) {
    throw new TallowException(ErrorCode.NOT_SUPPORTED, "this is a stand-in");
  }

  private void poll() {
    CatalogReader.read(new CoordinatorRequest.FetchCatalog(index, false, POLL_MILLIS), this::insist)
        .thenAccept(delta -> {
          listener.accept(delta);
          index = delta.index();
          poll();
        });
  }
}
