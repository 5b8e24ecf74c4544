package io.tallow.disk;

import io.tallow.disk.client.Replicas;
import io.tallow.model.ErrorCode;
import io.tallow.model.TallowException;
import io.tallow.wire.CatalogStamp;
import io.tallow.wire.CoordinatorRequest.ChooseDisks;
import io.tallow.wire.CoordinatorRequest.Disks;
import io.tallow.wire.CoordinatorRequest.FetchDuties;
import io.tallow.wire.CoordinatorRequest.Register;
import io.tallow.wire.CoordinatorRequest.RollSegment;
import io.tallow.wire.CoordinatorRequest.Rolled;
import io.tallow.wire.DiskDuties;
import io.tallow.wire.DiskDuties.LogDuty;
import io.tallow.wire.DiskDuties.RegionDuty;
import io.tallow.wire.Done;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Placement;
import io.tallow.wire.Request;
import io.tallow.wire.Segment;
import io.tallow.wire.runtime.Network;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** The little of a coordinator that disk nodes and writers need, with its state open to tests. */
final class ModelCoordinator implements Network.Handler {
  static final class Log {
    final List<Segment> segments = new ArrayList<>();
    long trimmedBefore;
    boolean revoked;
  }

  final Map<String, NodeIdentity> disks = new TreeMap<>();
  final Map<Long, Log> logs = new TreeMap<>();
  final Map<Long, Placement> regions = new TreeMap<>();
  final Set<String> draining = new HashSet<>();
  int copies = 3;
  CatalogStamp stampGiven;
  CatalogStamp stampShown;

  /** Runs when a roll arrives, before it is decided. */
  Runnable beforeRoll = () -> {};

  @Override
  public CompletableFuture<?> handle(Request<?> request) {
    return CompletableFuture.completedFuture(
        switch (request) {
          case Register register -> register(register.node());
          case ChooseDisks choose -> choose(choose);
          case RollSegment roll -> roll(roll);
          case FetchDuties fetch -> duties(fetch);
          default -> throw new IllegalArgumentException(request.toString());
        });
  }

  private Done register(NodeIdentity node) {
    disks.put(node.name(), node);
    return Done.DONE;
  }

  private Disks choose(ChooseDisks request) {
    List<NodeIdentity> chosen =
        disks.values().stream()
            .filter(
                disk -> !request.avoid().contains(disk.name()) && !draining.contains(disk.name()))
            .sorted(
                Comparator.comparing((NodeIdentity disk) -> !request.keep().contains(disk))
                    .thenComparingLong(this::openSegmentsOn))
            .limit(copies)
            .toList();
    if (chosen.size() < Math.min(2, copies)) {
      throw new TallowException(ErrorCode.UNAVAILABLE, "too few disks");
    }
    return new Disks(chosen, copies, chosen.size() == 4 ? 3 : 0);
  }

  private long openSegmentsOn(NodeIdentity disk) {
    return logs.values().stream()
        .filter(log -> !log.segments.isEmpty() && log.segments.getLast().replicas().contains(disk))
        .count();
  }

  private Rolled roll(RollSegment request) {
    beforeRoll.run();
    Segment next = request.next();
    Log log = logs.get(next.lease());
    if (log == null || log.revoked) {
      return new Rolled(false);
    }
    if (next.id() > log.segments.size()) {
      for (Segment segment : request.segments()) {
        if (!log.segments.isEmpty()) {
          log.segments.add(log.segments.removeLast().endingAt(segment.firstEntry()));
        }
        log.segments.add(segment);
      }
    }
    return new Rolled(true);
  }

  private DiskDuties duties(FetchDuties request) {
    stampShown = request.stamp();
    List<LogDuty> logDuties = new ArrayList<>();
    logs.forEach((lease, log) ->
        logDuties.add(new LogDuty(lease, log.trimmedBefore, List.copyOf(log.segments), false)));
    List<RegionDuty> regionDuties = new ArrayList<>();
    regions.forEach((regionId, placement) -> {
      if (request.regionIds() != null
          && (request.regionIds().contains(regionId)
              || Replicas.includes(placement.disks(), request.disk()))) {
        regionDuties.add(new RegionDuty(regionId, placement));
      }
    });
    return new DiskDuties(
        draining.contains(request.disk()), logDuties, regionDuties, stampGiven, null, 0, 0, 0);
  }
}
