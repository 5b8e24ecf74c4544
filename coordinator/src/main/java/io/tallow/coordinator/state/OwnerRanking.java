package io.tallow.coordinator.state;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SequencedSet;
import java.util.TreeSet;
import java.util.function.LongToIntFunction;
import java.util.stream.Stream;

/**
 * The live leases, by their number of regions. It is sorted only when it is read, since a failover
 * changes a few counts many times, and followers never read it.
 */
final class OwnerRanking {
  private record Owner(int regions, long lease) {}

  private final LongToIntFunction countOf;
  private final Map<Long, Owner> byLease = new HashMap<>();
  private final SequencedSet<Long> changed = new LinkedHashSet<>();
  private final NavigableSet<Owner> sorted =
      new TreeSet<>(Comparator.comparingInt(Owner::regions).thenComparingLong(Owner::lease));

  OwnerRanking(LongToIntFunction countOf) {
    this.countOf = countOf;
  }

  void setLive(long lease, boolean live) {
    if (live && !byLease.containsKey(lease)) {
      var owner = new Owner(countOf.applyAsInt(lease), lease);
      byLease.put(lease, owner);
      sorted.add(owner);
    } else if (!live && byLease.containsKey(lease)) {
      sorted.remove(byLease.remove(lease));
      changed.remove(lease);
    }
  }

  void countChanged(long lease) {
    if (byLease.containsKey(lease)) {
      changed.add(lease);
    }
  }

  int size() {
    return byLease.size();
  }

  Stream<Long> emptiestFirst() {
    while (!changed.isEmpty()) {
      long lease = changed.removeFirst();
      setLive(lease, false);
      setLive(lease, true);
    }
    return sorted.stream().map(Owner::lease);
  }
}
