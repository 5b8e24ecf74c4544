package io.tallow.coordinator.placement;

import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Lease;
import io.tallow.coordinator.state.Node;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Segment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.random.RandomGenerator;

/** Picks disk nodes on distinct hosts, the least used first. One instance serves one decision. */
public final class DiskChooser {
  private record Candidate(NodeIdentity disk, int use, int tieBreak) {}

  private final PriorityQueue<Candidate> candidates =
      new PriorityQueue<>(
          Comparator.comparingInt(Candidate::use).thenComparingInt(Candidate::tieBreak));
  private final RandomGenerator random;
  private final int copies;

  private DiskChooser(int copies, RandomGenerator random) {
    this.copies = copies;
    this.random = random;
  }

  /** Evens out the regions on each disk node. */
  public static DiskChooser forRegions(
      ClusterState state, List<Node> disks, int copies, RandomGenerator random) {
    DiskChooser chooser = new DiskChooser(copies, random);
    disks.forEach(disk -> chooser.add(disk.identity(), state.regions().countPlacedOn(disk.name())));
    return chooser;
  }

  /** Evens out the open log segments on each disk node. */
  public static DiskChooser forLogs(
      ClusterState state, List<Node> disks, int copies, RandomGenerator random) {
    Map<String, Integer> open = new HashMap<>();
    for (Lease lease : state.leases().all()) {
      Segment last = lease.lastSegment();
      if (lease.isLive() && last != null) {
        last.replicas().forEach(replica -> open.merge(replica.name(), 1, Integer::sum));
      }
    }
    DiskChooser chooser = new DiskChooser(copies, random);
    disks.forEach(disk -> chooser.add(disk.identity(), open.getOrDefault(disk.name(), 0)));
    return chooser;
  }

  /** Returns {@code keep} and as many more as are wanted, or as there are other hosts. */
  public List<NodeIdentity> choose(List<NodeIdentity> keep) {
    List<NodeIdentity> chosen = new ArrayList<>(keep);
    List<Candidate> seen = new ArrayList<>();
    while (chosen.size() < copies && !candidates.isEmpty()) {
      Candidate next = candidates.remove();
      if (chosen.stream().anyMatch(disk -> disk.host().equals(next.disk().host()))) {
        seen.add(next);
      } else {
        chosen.add(next.disk());
        seen.add(new Candidate(next.disk(), next.use() + 1, random.nextInt()));
      }
    }
    candidates.addAll(seen);
    return List.copyOf(chosen);
  }

  private void add(NodeIdentity disk, int use) {
    candidates.add(new Candidate(disk, use, random.nextInt()));
  }
}
