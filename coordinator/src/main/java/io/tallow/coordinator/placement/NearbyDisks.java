package io.tallow.coordinator.placement;

import io.tallow.coordinator.health.Liveness;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Lease;
import io.tallow.coordinator.state.Node;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Role;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Picks the disk nodes of new regions, during one decision. In a large cluster each storage node
 * has its own stretch of the list of disk nodes, so neither the disks that it writes to nor the
 * peers that a disk compares its objects with grow with the cluster.
 */
public final class NearbyDisks {
  static final int STRETCH = 24;

  private final ClusterState state;
  private final Liveness liveness;
  private final int copies;
  private final RandomGenerator random;
  private final List<Node> disks;
  private final List<Node> storage;
  private final Map<Integer, DiskChooser> byStart = new HashMap<>();
  private @Nullable DiskChooser anywhere;

  public NearbyDisks(ClusterState state, Liveness liveness, int copies, RandomGenerator random) {
    this.state = state;
    this.liveness = liveness;
    this.copies = copies;
    this.random = random;
    disks = state.nodes(Role.DISK);
    storage = state.nodes(Role.STORAGE);
  }

  /** The disks for one region, which has no owner yet if the lease is unknown. */
  public List<NodeIdentity> choose(long owner) {
    Lease lease = state.leases().find(owner);
    DiskChooser chooser =
        lease == null || disks.size() <= 2 * STRETCH
            ? anywhere()
            : byStart.computeIfAbsent(startFor(lease), this::within);
    return chooser.choose(List.of());
  }

  /** Stretches begin at even steps, so that every disk is in equally many. */
  private int startFor(Lease lease) {
    long position = storage.indexOf(state.node(lease.node().name()));
    return (int) (position * disks.size() / storage.size());
  }

  private DiskChooser within(int start) {
    List<Node> usable =
        IntStream.range(start, start + STRETCH)
            .mapToObj(position -> disks.get(position % disks.size()))
            .filter(disk -> liveness.isUsable(disk) && liveness.isTrusted(disk.name()))
            .toList();
    long hosts = usable.stream().map(disk -> disk.identity().host()).distinct().count();
    return hosts > 2L * copies ? DiskChooser.forRegions(state, usable, copies, random) : anywhere();
  }

  private DiskChooser anywhere() {
    if (anywhere == null) {
      anywhere = DiskChooser.forRegions(state, liveness.bestDisks(), copies, random);
    }
    return anywhere;
  }
}
