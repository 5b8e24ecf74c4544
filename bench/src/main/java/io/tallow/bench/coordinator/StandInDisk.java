package io.tallow.bench.coordinator;

import io.tallow.wire.DeputyRequest;
import io.tallow.wire.DiskDuties.LogDuty;
import io.tallow.wire.DiskDuties.RegionDuty;
import io.tallow.wire.DiskHealth;
import io.tallow.wire.DiskRequest;
import io.tallow.wire.Done;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Probe;
import io.tallow.wire.Request;
import io.tallow.wire.deputy.Deputy;
import io.tallow.wire.netty.NettyLoop;
import io.tallow.wire.node.DutiesReader;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;

/** Answers fences as an empty replica, and asks for its duties as often as a real disk node. */
final class StandInDisk extends StandIn {
  private static final Duration LOG_PERIOD = Duration.ofSeconds(2);
  private static final Duration REGION_PERIOD = Duration.ofSeconds(20);
  private static final DiskHealth HEALTH = new DiskHealth(false, true, 0, 0, Long.MAX_VALUE);

  private final Deputy deputy;

  private final DutiesReader reader = new DutiesReader(identity.name(), this::ask);

  // What a real node would hold by now, and name in its next request.
  private List<Long> leases = List.of();
  private List<Long> regions = List.of();

  StandInDisk(NodeIdentity identity, NettyLoop loop, Loopback loopback) {
    super(identity, loop, loopback);
    deputy = new Deputy(loop, network, coordinator);
  }

  @Override
  void start() {
    presence.register(identity);
    every(LOG_PERIOD, this::fetchLogDuties);
    every(REGION_PERIOD, this::fetchRegionDuties);
  }

  private void fetchLogDuties() {
    reader
        .logs(leases, null)
        .thenAccept(duties -> leases = duties.logs().stream().map(LogDuty::lease).toList());
  }

  private void fetchRegionDuties() {
    reader
        .regions(regions, null)
        .thenAccept(
            duties -> regions = duties.regions().stream().map(RegionDuty::regionId).toList());
  }

  @Override
  Probe.Reply state() {
    return new Probe.Reply(identity.bootId(), 0, true, List.of(), HEALTH);
  }

  @Override
  Object answer(Request<?> request) {
    return switch (request) {
      case DeputyRequest<?> forLeader -> deputy.handle(forLeader);
      case DiskRequest.FenceLog log -> emptyFrom(log.firstEntry());
      case DiskRequest.WitnessPact _ -> new DiskRequest.PactRecord(false);
      default -> Done.DONE;
    };
  }

  private DiskRequest.Tail emptyFrom(long entry) {
    return new DiskRequest.Tail(
        identity.bootId(),
        entry,
        entry,
        LongStream.range(1, identity.bootId()).boxed().toList(),
        0);
  }
}
