package io.tallow.coordinator.time;

import static java.util.Objects.requireNonNullElse;

import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.TopologyMemo;
import io.tallow.wire.Probe;
import java.util.List;

/**
 * The cluster's time during one leader's term, with the backups' holds on it. Together they permit
 * deletion, so unlike a verdict on health, a wrong value here loses rows.
 *
 * <p>Probes carry both to the nodes, and their answers bring the hosts' clocks. Whoever changes the
 * way of probes must keep both flows.
 */
public final class ClusterClock {
  private final HostClocks clocks;
  private final TopologyMemo<Boolean> isOnOneHost;
  private long deletableNanos = Probe.UNKNOWN_TIME;
  private List<Probe.Hold> holds = List.of();

  public ClusterClock(HostClocks clocks, ClusterState state, String ownHost) {
    this.clocks = clocks;
    isOnOneHost =
        new TopologyMemo<>(
            state,
            () -> state.nodes().stream().allMatch(node -> node.identity().host().equals(ownHost)));
  }

  /** The time, by the hosts' clocks. Only a cluster on one host knows it without a second. */
  public HostClocks.Range time() {
    return isOnOneHost.get() ? clocks.alone() : clocks.amongHosts();
  }

  /** Lets the storage nodes delete the rows that had expired by this time, unless they are held. */
  public void allowDeletionBy(long nanos, List<Probe.Hold> held) {
    holds = held;
    deletableNanos = nanos;
  }

  public Probe.Retention retention() {
    return new Probe.Retention(deletableNanos, isOnOneHost.get(), holds);
  }

  /** Hears another host's wall clock, which must have been read just now. */
  public void heardClock(String otherHost, long wallNanos) {
    clocks.heard(otherHost, wallNanos);
  }

  /** Hears by which time a node hides rows. */
  public void heardExpiry(Probe.Reply reply) {
    clocks.noteReached(requireNonNullElse(reply.expiryNanos(), Probe.UNKNOWN_TIME));
  }
}
