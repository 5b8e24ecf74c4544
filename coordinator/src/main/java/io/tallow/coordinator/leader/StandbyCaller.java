package io.tallow.coordinator.leader;

import io.tallow.coordinator.consensus.Term;
import io.tallow.coordinator.health.Liveness;
import io.tallow.coordinator.placement.Heirs;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Lease;
import io.tallow.coordinator.state.Region;
import io.tallow.disk.client.HedgedReads;
import io.tallow.wire.DiskRequest;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.RegionSpec;
import io.tallow.wire.Segment;
import io.tallow.wire.StorageRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Uses the wait for a verdict on a silent host: its regions' likely heirs rebuild them meanwhile.
 * This changes no state, so a wrong guess costs only the heirs' time.
 */
final class StandbyCaller {
  private static final Duration PERIOD = Duration.ofMillis(50);
  private static final Duration SUSPECT = Duration.ofMillis(300);

  /** A suspect's neighbours may have answered one probe later. */
  private static final Duration SUSPECT_BESIDE_ONE = Duration.ofMillis(150);

  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration LONGEST_WATCH = Duration.ofSeconds(5);

  /** Keeps false alarms, which come with overload, to a small share of a cluster's work. */
  private static final Duration REST_AFTER_FALSE_ALARM = Duration.ofSeconds(20);

  private static final int LEASES_AT_FULL_REST = 100;

  private final Term term;
  private final Liveness liveness;
  private final Heirs heirs;
  private final ClusterState committed;
  private List<Lease> suspects = List.of();
  private long watchUntil;
  private long restUntil;

  StandbyCaller(Workspace workspace) {
    term = workspace.term();
    liveness = workspace.liveness();
    heirs = workspace.context().heirs();
    committed = workspace.committed().cluster();
    restUntil = term.nanoTime();
  }

  void start() {
    term.every(PERIOD, this::check);
  }

  private void check() {
    long now = term.nanoTime();
    if (!suspects.isEmpty()) {
      boolean handedOver = suspects.stream().noneMatch(this::ownsRegions);
      if (handedOver || now - watchUntil > 0) {
        double share = Math.min(1, (double) LEASES_AT_FULL_REST / committed.leases().all().size());
        restUntil = handedOver ? now : now + (long) (REST_AFTER_FALSE_ALARM.toNanos() * share);
        suspects = List.of();
        heirs.standingBy(Map.of());
      }
    } else if (now - restUntil >= 0) {
      silentFor(SUSPECT).findFirst().ifPresent(lease -> suspect(lease.node().host()));
    }
  }

  private Stream<Lease> silentFor(Duration time) {
    return committed.leases().all().stream()
        .filter(
            lease -> lease.isLive() && liveness.silence(lease.node().name()).compareTo(time) > 0)
        .filter(this::ownsRegions);
  }

  private boolean ownsRegions(Lease lease) {
    return committed.regions().countOwnedBy(lease.id()) > 0;
  }

  private void suspect(String host) {
    suspects =
        silentFor(SUSPECT_BESIDE_ONE).filter(lease -> lease.node().host().equals(host)).toList();
    watchUntil = term.nanoTime() + LONGEST_WATCH.toNanos();
    List<Long> ids = suspects.stream().map(Lease::id).toList();
    List<Region> regions =
        ids.stream().flatMap(id -> committed.regions().ownedBy(id).stream()).toList();
    Map<Long, Long> chosen = heirs.choose(regions, lease -> !ids.contains(lease.id()));
    if (chosen != null) {
      heirs.standingBy(chosen);
      HedgedReads reads = new HedgedReads(term.environment().loop(), term.environment().network());
      suspects.forEach(lease -> measureLog(reads, lease, chosen));
    }
  }

  private void measureLog(HedgedReads reads, Lease lease, Map<Long, Long> chosen) {
    Segment open = lease.lastSegment();
    if (open != null) {
      long first = Math.max(open.firstEntry(), committed.retainedFrom(lease));
      reads
          .read(
              open.replicas().stream().map(NodeIdentity::address).toList(),
              new DiskRequest.MeasureLog(lease.id(), first),
              CALL_TIMEOUT)
          .thenAccept(tail -> term.soon(() -> callHeirs(lease.id(), tail.intactEnd(), chosen)));
    }
  }

  private void callHeirs(long leaseId, long logEnd, Map<Long, Long> chosen) {
    Map<Long, List<RegionSpec>> specs = new TreeMap<>();
    for (Region region : committed.regions().ownedBy(leaseId)) {
      Long heir = chosen.get(region.id());
      if (heir != null) {
        specs
            .computeIfAbsent(heir, _ -> new ArrayList<>())
            .add(committed.specAfterHandOver(region, logEnd));
      }
    }
    specs.forEach((id, own) -> {
      Lease heir = committed.leases().findLive(id);
      if (heir != null) {
        term.call(
            heir.node().address(), new StorageRequest.StandBy(own), CALL_TIMEOUT, (_, _) -> {});
      }
    });
  }
}
