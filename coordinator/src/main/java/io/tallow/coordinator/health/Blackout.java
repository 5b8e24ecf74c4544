package io.tallow.coordinator.health;

import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Lease;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Follows the return of the storage nodes after all of them were down. */
final class Blackout {
  /** After a blackout, nodes are waited for until none has returned for so long. */
  private static final long BLACKOUT_QUIET = 10 * Health.SECOND;

  /**
   * The same for a node on whose host nothing has started, once most others serve. A wrong guess
   * costs only a failover.
   */
  private static final long ABSENT_HOST_QUIET = Health.SECOND;

  /**
   * How long the rest are awaited once nine in ten nodes serve. The last to start have the slowest
   * hosts, which also take many times as long to open their regions.
   */
  private static final long STRAGGLERS_WAIT = 3 * Health.SECOND;

  private final Liveness liveness;
  private final Health health;
  private final ClusterState state;

  /** The storage nodes that have started since all were down. Null if there was no such time. */
  private @Nullable Set<String> returned = new HashSet<>();

  private long returnedAt;
  private boolean mostServe;
  private long nearlyAllServeSince = Long.MAX_VALUE;

  /** An answer from a lease below this shows that there was no blackout. */
  private long survivorsBelow;

  Blackout(Liveness liveness, ClusterState state) {
    this.liveness = liveness;
    this.state = state;
    health = liveness.health;
    survivorsBelow = mostHostsAwaitTheirFailovers() ? 0 : state.nextId();
  }

  boolean isEnding() {
    return returned != null;
  }

  void leaseGranted(String node) {
    if (returned != null && returned.add(node)) {
      returnedAt = health.now;
    }
  }

  void leaseAnswered(long lease) {
    if (lease < survivorsBelow) {
      returned = null;
    }
  }

  void follow(Predicate<Lease> canServe, LongSupplier nodesInUse) {
    if (state.leases().all().stream()
        .noneMatch(lease -> lease.isLive() && liveness.isUp(lease.node().name()))) {
      // Nodes that have returned may all be late at once, which makes none of them a survivor.
      survivorsBelow = returned == null ? state.nextId() : survivorsBelow;
      returned = new HashSet<>();
      returnedAt = health.now;
      nearlyAllServeSince = Long.MAX_VALUE;
    } else if (health.now - returnedAt > BLACKOUT_QUIET || returnedAreAllServing(canServe)) {
      returned = null;
    }
    if (returned != null) {
      countServing(returned, canServe, nodesInUse.getAsLong());
    }
  }

  /** Whether this node's regions should wait for it. */
  boolean awaits(String node) {
    NodeWatch watch = health.find(node);
    boolean staysDown =
        mostServe
            && health.now - returnedAt > ABSENT_HOST_QUIET
            && (watch == null || !hasStarted(watch.host));
    return returned != null && !staysDown && health.now - STRAGGLERS_WAIT < nearlyAllServeSince;
  }

  /** A host whose core is full of starting nodes is often late. */
  private boolean hasStarted(HostWatch host) {
    return health.isCold(host) || host.nodes.stream().anyMatch(health::isUp);
  }

  private void countServing(Set<String> started, Predicate<Lease> canServe, long all) {
    long serving =
        state.leases().all().stream()
            .filter(lease -> lease.id() >= survivorsBelow && canServe.test(lease))
            .count();
    mostServe = 4L * started.size() >= 3 * all && 2 * serving > all;
    if (mostServe && 10 * serving >= 9L * all) {
      nearlyAllServeSince = Math.min(nearlyAllServeSince, health.now);
    }
  }

  private boolean returnedAreAllServing(Predicate<Lease> canServe) {
    return returned != null
        && state.leases().all().stream()
            .allMatch(lease ->
                lease.isLive()
                    ? lease.id() >= survivorsBelow && canServe.test(lease)
                    : state.regions().countOwnedBy(lease.id()) == 0);
  }

  /** Then the last leader was waiting for them, and leases that it granted prove nothing. */
  private boolean mostHostsAwaitTheirFailovers() {
    Collection<Lease> leases = state.leases().all();
    Stream<Lease> waiting =
        leases.stream()
            .filter(lease -> !lease.isLive() && state.regions().countOwnedBy(lease.id()) > 0);
    return 2 * countHosts(waiting) > Math.max(2, countHosts(leases.stream()));
  }

  private static long countHosts(Stream<Lease> leases) {
    return leases.map(lease -> lease.node().host()).distinct().count();
  }
}
