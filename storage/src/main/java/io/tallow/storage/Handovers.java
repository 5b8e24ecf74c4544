package io.tallow.storage;

import io.tallow.storage.region.LogPosition;
import io.tallow.storage.region.Region;
import io.tallow.storage.region.Regions;
import io.tallow.storage.region.Services;
import io.tallow.storage.upkeep.Housekeeper;
import io.tallow.wire.LogSpan;
import io.tallow.wire.RegionSpec;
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

/**
 * Finishes the moves that the coordinators have left half done (S8).
 *
 * <p>The order to release a region names its successor, and nothing can change that afterwards.
 * Usually the leader then gives the successor its orders. If it has not within a second, this node
 * does, and it tells gateways where the region has gone.
 */
final class Handovers {
  private static final Duration PATIENCE = Duration.ofSeconds(1);

  private final Services services;
  private final Regions regions;
  private final Housekeeper housekeeper;

  /** By region. They outlive its closure, which a gateway may not have heard of. */
  private final Map<Long, Route> nextRoutes = new HashMap<>();

  private List<Segment> ownLog = List.of();

  Handovers(Services services, Regions regions, Housekeeper housekeeper) {
    this.services = services;
    this.regions = regions;
    this.housekeeper = housekeeper;
    regions.tell(this::changed);
  }

  void logLiesIn(List<Segment> segments) {
    ownLog = segments;
  }

  StorageRequest.NextRoute find(StorageRequest.FindSuccessor request) {
    return new StorageRequest.NextRoute(nextRoutes.get(request.regionId()));
  }

  private void changed(Region region) {
    RegionSpec.Successor next = region.spec().successor();
    if (next != null) {
      Route earlier = nextRoutes.put(region.spec().regionId(), next.route());
      if (earlier == null || earlier.epoch() != next.route().epoch()) {
        handOverLater(region, next);
      }
    }
  }

  private void handOverLater(Region region, RegionSpec.Successor next) {
    if (region.state() != RegionState.CLOSED) {
      services.loop().schedule(PATIENCE, () -> handOver(region, next));
    }
  }

  private void handOver(Region region, RegionSpec.Successor next) {
    // The successor deletes what its manifest does not list, so that must be the last one for sure.
    if (region.state() != RegionState.RELEASED
        || !region.hasOpened()
        || region.spec().mark() != RegionSpec.Mark.NONE
        || region.folder().isManifestInDoubt()
        || !housekeeper.rewriterOf(region).stopIfIdle()) {
      handOverLater(region, next);
      return;
    }
    var orders = new StorageRequest.TakeOver(next.lease(), ordersFor(region, next));
    services
        .network()
        .call(Objects.requireNonNull(next.route().owner()).address(), orders, PATIENCE)
        .whenComplete((_, failure) -> {
          if (failure != null) {
            handOverLater(region, next);
          }
        });
  }

  private RegionSpec ordersFor(Region region, RegionSpec.Successor next) {
    RegionSpec own = region.spec();
    List<LogSpan> replay = new ArrayList<>(region.tail().isInherited() ? own.replay() : List.of());
    LogPosition first = region.tail().firstNeeded();
    if (first != null) {
      long end = regions.logEnd().entry();
      List<Segment> segments =
          ownLog.stream()
              .filter(each -> each.firstEntry() < end && first.entry() < each.endEntry())
              .toList();
      replay.add(new LogSpan(own.epoch(), first.entry(), end, segments));
    }
    return own.forNextOwner(next.route().epoch(), region.folder().manifest(), replay);
  }
}
