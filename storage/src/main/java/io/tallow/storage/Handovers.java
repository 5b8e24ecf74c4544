package io.tallow.storage;

import io.tallow.storage.region.LogPosition;
import io.tallow.storage.region.Region;
import io.tallow.storage.region.Regions;
import io.tallow.storage.region.Services;
import io.tallow.wire.LogSpan;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.RegionSpec;
import io.tallow.wire.RegionSpec.Succession;
import io.tallow.wire.RegionSpec.Successor;
import io.tallow.wire.Route;
import io.tallow.wire.Segment;
import io.tallow.wire.StorageRequest;
import io.tallow.wire.StorageRequest.RegionState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;

/**
 * Finishes the moves and splits that the coordinators have left half done (S8).
 *
 * <p>The order to release a region names its successors and its last manifest, and nothing can
 * change those afterwards. Usually the leader then gives each successor its orders. If it has not
 * within a second, this node does, and it tells gateways where the rows have gone.
 */
final class Handovers {
  private static final Duration PATIENCE = Duration.ofSeconds(1);

  private final Services services;
  private final Regions regions;
  private final Supplier<List<Segment>> ownLog;

  /** By region. They outlive its closure, which a gateway may not have heard of. */
  private final Map<Long, List<Route>> nextRoutes = new HashMap<>();

  Handovers(Services services, Regions regions, Supplier<List<Segment>> ownLog) {
    this.services = services;
    this.regions = regions;
    this.ownLog = ownLog;
    regions.tell(this::changed);
  }

  StorageRequest.NextRoutes find(StorageRequest.FindSuccessor request) {
    return new StorageRequest.NextRoutes(nextRoutes.getOrDefault(request.regionId(), List.of()));
  }

  private void changed(Region region) {
    Succession succession = region.spec().succession();
    if (succession != null) {
      List<Route> routes = succession.successors().stream().map(Successor::route).toList();
      List<Route> earlier = nextRoutes.put(region.spec().regionId(), routes);
      if (earlier == null || earlier.getFirst().epoch() != routes.getFirst().epoch()) {
        succession.successors().forEach(next -> handOverLater(region, next));
      }
    }
  }

  private void handOverLater(Region region, Successor next) {
    NodeIdentity node = next.route().owner();
    if (region.state() != RegionState.CLOSED && node != null) {
      services.loop().schedule(PATIENCE, () -> handOver(region, next, node));
    }
  }

  private void handOver(Region region, Successor next, NodeIdentity node) {
    if (region.state() != RegionState.RELEASED || mayLoseItsTable(region.spec())) {
      handOverLater(region, next);
      return;
    }
    var orders =
        new StorageRequest.TakeOver(
            next.lease(), region.spec().forSuccessor(next, unflushed(region)));
    services
        .network()
        .call(node.address(), orders, PATIENCE)
        .whenComplete((_, failure) -> {
          if (failure != null) {
            handOverLater(region, next);
          }
        });
  }

  /**
   * A drop or a truncation calls a split off. Under such a mark every write needs the coordinators
   * anyway (S6).
   */
  private static boolean mayLoseItsTable(RegionSpec spec) {
    return spec.mark() == RegionSpec.Mark.HELD
        || (spec.mark() == RegionSpec.Mark.FULL && spec.pending() == null);
  }

  /** Goes by the orders, since this node may not have heard the fate of its last flush. */
  private List<LogSpan> unflushed(Region region) {
    RegionSpec own = region.spec();
    List<LogSpan> spans = new ArrayList<>(own.replay());
    LogPosition needed = region.tail().firstNeeded();
    long end = regions.logEnd().entry();
    long first =
        Math.max(
            needed == null ? end : needed.entry(),
            Objects.requireNonNull(own.succession()).flushedBefore());
    if (first < end) {
      List<Segment> segments =
          ownLog.get().stream()
              .filter(each -> each.firstEntry() < end && first < each.endEntry())
              .toList();
      spans.add(new LogSpan(own.epoch(), first, end, segments));
    }
    return spans;
  }
}
