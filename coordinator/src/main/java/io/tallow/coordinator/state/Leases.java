package io.tallow.coordinator.state;

import io.tallow.wire.NodeIdentity;
import java.util.Collection;
import java.util.Collections;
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

  private final Map<Long, Lease> byId = new LinkedHashMap<>();
  private final NavigableMap<Long, NavigableMap<Long, Closure>> closures = new TreeMap<>();

  private final IdIndex<String> byDisk = new IdIndex<>();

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
    return byDisk.get(disk).stream().map(this::get).toList();
  }

  public List<Closure> closures() {
    return closures.values().stream().flatMap(ofLease -> ofLease.values().stream()).toList();
  }

  public List<Closure> closuresOf(long lease) {
    return List.copyOf(closures.getOrDefault(lease, Collections.emptyNavigableMap()).values());
  }

  void put(Lease lease) {
    Lease old = byId.put(lease.id(), lease);
    if (old == null || !old.segments().equals(lease.segments())) {
      if (old != null) {
        disksOf(old).forEach(disk -> byDisk.remove(disk, old.id()));
      }
      disksOf(lease).forEach(disk -> byDisk.add(disk, lease.id()));
    }
    if (!lease.isLive()) {
      closures.remove(lease.id());
    }
  }

  void remove(long id) {
    disksOf(get(id)).forEach(disk -> byDisk.remove(disk, id));
    byId.remove(id);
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
