package io.tallow.coordinator.state;

import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Segment;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The leases whose logs may still be needed, and the regions that each has yet to close. */
public final class Leases {
  /** A region that left a live lease at some index. The lease has not confirmed that yet. */
  public record Closure(long lease, long regionId, long index) {}

  /** The indexes refer to this, so that a flush touches none of them. */
  private static final class Slot {
    Lease lease;

    Slot(Lease lease) {
      this.lease = lease;
    }
  }

  private final Map<Long, Lease> byId = new LinkedHashMap<>();
  private final Map<Long, Slot> slots = new HashMap<>();
  private final NavigableMap<Long, NavigableMap<Long, Closure>> closures = new TreeMap<>();

  private final IdIndex<String, Slot> byDisk = new IdIndex<>();
  private final IdIndex<String, Slot> liveByHost = new IdIndex<>();
  private final Map<String, Integer> openLogsByDisk = new HashMap<>();
  private long changes;

  public @Nullable Lease find(long id) {
    return byId.get(id);
  }

  public @Nullable Lease findLive(long id) {
    Lease lease = byId.get(id);
    return lease != null && lease.isLive() ? lease : null;
  }

  public Lease get(long id) {
    return Objects.requireNonNull(byId.get(id), "no such lease");
  }

  public Collection<Lease> all() {
    return Collections.unmodifiableCollection(byId.values());
  }

  /** Those with a segment on a disk node. */
  public List<Lease> onDisk(String disk) {
    return byDisk.list(disk, slot -> slot.lease);
  }

  public List<Lease> liveOn(String host) {
    return liveByHost.list(host, slot -> slot.lease);
  }

  public int countLiveHosts() {
    return liveByHost.keys().size();
  }

  /** How many live leases write to a disk node. */
  public int countOpenOn(String disk) {
    return openLogsByDisk.getOrDefault(disk, 0);
  }

  public List<Closure> closures() {
    return closures.values().stream().flatMap(ofLease -> ofLease.values().stream()).toList();
  }

  public List<Closure> closuresOf(long lease) {
    return List.copyOf(closures.getOrDefault(lease, Collections.emptyNavigableMap()).values());
  }

  void put(Lease lease) {
    Lease old = byId.put(lease.id(), lease);
    boolean onlyFlushed =
        old != null && old.phase() == lease.phase() && old.segments().equals(lease.segments());
    Slot slot = slots.computeIfAbsent(lease.id(), _ -> new Slot(lease));
    slot.lease = lease;
    if (onlyFlushed) {
      return;
    }
    if (old != null) {
      unfile(old);
    }
    countOpen(lease, 1);
    changes++;
    disksOf(lease).forEach(disk -> byDisk.put(disk, lease.id(), slot));
    if (lease.isLive()) {
      liveByHost.put(lease.node().host(), lease.id(), slot);

    } else {
      closures.remove(lease.id());
    }
  }

  void remove(long id) {
    unfile(get(id));
    byId.remove(id);
    slots.remove(id);
    changes++;
  }

  /** Rises when a lease comes or goes, or changes its phase or its segments. */
  long changes() {
    return changes;
  }

  private void unfile(Lease lease) {
    disksOf(lease).forEach(disk -> byDisk.remove(disk, lease.id()));
    liveByHost.remove(lease.node().host(), lease.id());
    countOpen(lease, -1);
  }

  private void countOpen(Lease lease, int step) {
    Segment last = lease.lastSegment();
    if (lease.isLive() && last != null) {
      for (NodeIdentity disk : last.replicas()) {
        openLogsByDisk.merge(
            disk.name(), step, (count, _) -> count + step == 0 ? null : count + step);
      }
    }
  }

  private static Stream<String> disksOf(Lease lease) {
    return lease.segments().stream().flatMap(s -> s.replicas().stream()).map(NodeIdentity::name);
  }

  void put(Closure closure) {
    if (findLive(closure.lease()) != null) {
      closures
          .computeIfAbsent(closure.lease(), _ -> new TreeMap<>())
          .put(closure.regionId(), closure);
    }
  }

  void removeClosure(long lease, long regionId) {
    NavigableMap<Long, Closure> ofLease = closures.get(lease);
    if (ofLease != null && ofLease.remove(regionId) != null && ofLease.isEmpty()) {
      closures.remove(lease);
    }
  }
}
