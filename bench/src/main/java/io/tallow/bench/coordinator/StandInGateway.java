package io.tallow.bench.coordinator;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.CatalogDelta;
import io.tallow.wire.CoordinatorRequest;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Probe;
import io.tallow.wire.Request;
import io.tallow.wire.netty.NettyLoop;
import io.tallow.wire.node.CatalogReader;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Follows the catalog's feed as a real gateway does, and keeps only its place in it. */
final class StandInGateway extends StandIn {
  private static final int POLL_MILLIS = 500;
  private static final Duration PAUSE_AFTER_FAILURE = Duration.ofMillis(50);

  /** Without one it unpacks nothing, since a few cores cannot do that for hundreds of gateways. */
  private final @Nullable Consumer<CatalogDelta> listener;

  private volatile long index;

  StandInGateway(
      NodeIdentity identity,
      NettyLoop loop,
      Loopback loopback,
      @Nullable Consumer<CatalogDelta> listener) {
    super(identity, loop, loopback);
    this.listener = listener;
  }

  long index() {
    return index;
  }

  @Override
  void start() {
    presence.register(identity);
    poll();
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
    CatalogReader reader = listener == null ? new CatalogReader((_, _) -> {}) : CatalogReader.WHOLE;
    reader
        .read(
            new CoordinatorRequest.FetchCatalog(index, false, POLL_MILLIS), coordinator, CALL_LIMIT)
        .whenComplete((delta, _) -> {
          if (delta == null) {
            loop.schedule(PAUSE_AFTER_FAILURE, this::poll);
            return;
          }
          if (listener != null) {
            listener.accept(delta);
          }
          index = delta.index();
          poll();
        });
  }
}
