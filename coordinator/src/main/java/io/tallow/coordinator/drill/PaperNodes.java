package io.tallow.coordinator.drill;

import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.Address;
import io.tallow.wire.CallFailure;
import io.tallow.wire.DiskRequest;
import io.tallow.wire.PeerRequest;
import io.tallow.wire.Probe;
import io.tallow.wire.Request;
import io.tallow.wire.StorageRequest;
import io.tallow.wire.layout.Layout;
import io.tallow.wire.layout.Replies;
import io.tallow.wire.runtime.Loop;
import io.tallow.wire.runtime.Network;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** A network on which every node agrees to everything at once. No message leaves the process. */
final class PaperNodes implements Network {
  static final long BOOT_ID = 1;

  private final Loop loop;
  private final Set<Address> silent = new HashSet<>();

  PaperNodes(Loop loop) {
    this.loop = loop;
  }

  void silence(Address node) {
    silent.add(node);
  }

  @Override
  @SuppressWarnings("unchecked") // The request's type determines its reply's.
  public <R> CompletableFuture<R> call(Address to, Request<R> request, Duration timeout) {
    Layout.of(Request.class).encode(request);
    return loop.sleep(Duration.ofMillis(request instanceof Probe probe ? probe.holdMillis() : 0))
        .thenApply(_ -> {
          if (silent.contains(to)) {
            throw new CallFailure(CallFailure.Kind.TIMED_OUT, to);
          }
          Object reply = answer(request);
          Replies.to(request.getClass()).encode(reply);
          return (R) reply;
        });
  }

  @Override
  public void serve(Handler handler) {}

  private Object answer(Request<?> request) {
    return switch (request) {
      case Probe probe -> new Probe.Reply(BOOT_ID, probe.lease(), true, List.of());
      case PeerRequest.Relay relay ->
          new PeerRequest.Relayed(
              new byte[0], silent.contains(relay.to()) ? CallFailure.Kind.TIMED_OUT : null);
      case DiskRequest.FenceLog _ -> new DiskRequest.Tail(BOOT_ID, 1, 1);
      case StorageRequest.ApplyRegions orders ->
          new StorageRequest.Applied(
              orders.specs().stream()
                  .map(spec ->
                      new StorageRequest.RegionStatus(
                          spec.regionId(),
                          spec.epoch(),
                          spec.index(),
                          StorageRequest.RegionState.SERVING,
                          0))
                  .toList());
      default -> throw new TallowException(ErrorCode.UNAVAILABLE, "this node is not real");
    };
  }
}
