package io.tallow.coordinator.state;

import io.tallow.procedure.Charges;
import io.tallow.wire.CatalogBytes;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** All regions, and the ways to look them up. */
public final class Regions {
  private record Owner(int regions, long lease) {}

  private final Map<Long, Region> byId = new LinkedHashMap<>();
  private final IdIndex<Long> byTable = new IdIndex<>();
  private final IdIndex<Long> byOwner = new IdIndex<>();
  private final IdIndex<Long> byHeir = new IdIndex<>();
  private final IdIndex<Long> byReplayedLease = new IdIndex<>();
  private final IdIndex<String> byHome = new IdIndex<>();
  private final IdIndex<String> byDisk = new IdIndex<>();
  private final OwnerIndex<Region.Group> ownersByGroup = new OwnerIndex<>();
  private final OwnerIndex<Long> ownersByDatabase = new OwnerIndex<>();
  private final NavigableSet<Long> unconfirmed = new TreeSet<>();

  private final NavigableSet<Owner> liveOwners =
      new TreeSet<>(Comparator.comparingInt(Owner::regions).thenComparingLong(Owner::lease));

  private final Charges<Long> charges;

  Regions(Charges<Long> charges) {
    this.charges = charges;
  }

  public @Nullable Region find(long id) {
    return byId.get(id);
  }

  public Region get(long id) {
    return Objects.requireNonNull(byId.get(id), "no such region");
  }

  /** Those of the ids that still exist. */
  public List<Region> findAll(List<Long> ids) {
    return resolve(ids.stream().filter(byId::containsKey).toList());
  }

  public Collection<Region> all() {
    return Collections.unmodifiableCollection(byId.values());
  }

  public int countOwned() {
    return byId.size() - countOwnedBy(Tenure.NO_OWNER);
  }

  /** Hidden ones included. */
  public List<Region> ofTable(long tableId) {
    return resolve(byTable.get(tableId));
  }

  public int countOwnedOfDatabase(long databaseId) {
    return ownersByDatabase.count(databaseId);
  }

  public List<Region> ownedBy(long lease) {
    return resolve(byOwner.get(lease));
  }

  public int countOwnedBy(long lease) {
    return byOwner.count(lease);
  }

  /** The leases that are named as heirs, in order. 0 stands for none. */
  public List<Long> heirs() {
    return byHeir.keys().stream().sorted().toList();
  }

  public List<Region> leftTo(long heir) {
    return resolve(byHeir.get(heir));
  }

  public int countLeftTo(long heir) {
    return byHeir.count(heir);
  }

  /** The nodes from which failovers have taken regions that are not yet back, in order. */
  public List<String> homes() {
    return byHome.keys().stream().sorted().toList();
  }

  public List<Region> awayFrom(String home) {
    return resolve(byHome.get(home));
  }

  /** The live leases, those with the fewest regions first. */
  public Iterator<Long> ownersEmptiestFirst() {
    return liveOwners.stream().map(Owner::lease).iterator();
  }

  public int countOwners() {
    return liveOwners.size();
  }

  /** Those that still need part of a lease's log, having left it. */
  public List<Region> replaying(long lease) {
    return resolve(byReplayedLease.get(lease));
  }

  /** Hidden ones included. */
  public List<Region> placedOn(String disk) {
    return resolve(byDisk.get(disk));
  }

  public int countPlacedOn(String disk) {
    return byDisk.count(disk);
  }

  /** The leases that own regions of a group. */
  public List<Long> ownersOf(Region.Group group) {
    return ownersByGroup.get(group);
  }

  public List<Long> ownersOfDatabase(long databaseId) {
    return ownersByDatabase.get(databaseId);
  }

  /** Those whose owners have yet to confirm their current orders. */
  public List<Region> unconfirmed() {
    return resolve(unconfirmed);
  }

  void setLive(long lease, boolean live) {
    Owner owner = new Owner(countOwnedBy(lease), lease);
    if (live) {
      liveOwners.add(owner);
    } else {
      liveOwners.remove(owner);
    }
  }

  void put(Region region) {
    Region old = byId.put(region.id(), region);
    if (old == null) {
      charges.add(region.databaseId(), CatalogBytes.REGION);
    }
    if (old == null || !isFiledAlike(old, region)) {
      refile(region.id(), old, region);
    }
    if (region.tenure().isConfirmed()) {
      unconfirmed.remove(region.id());
    } else {
      unconfirmed.add(region.id());
    }
  }

  void remove(Region region) {
    byId.remove(region.id());
    charges.add(region.databaseId(), -CatalogBytes.REGION);
    unconfirmed.remove(region.id());
    refile(region.id(), region, null);
  }

  /** Most changes are orders and their confirmations, which no index is about. */
  private static boolean isFiledAlike(Region old, Region now) {
    return old.lease() == now.lease()
        && old.heir() == now.heir()
        && old.tableId() == now.tableId()
        && Objects.equals(old.home(), now.home())
        && old.contents().equals(now.contents());
  }

  /** Touches only the indexes whose keys differ, since a failover changes thousands of regions. */
  private void refile(long id, @Nullable Region old, @Nullable Region now) {
    byTable.refile(id, old, now, region -> List.of(region.tableId()));
    byHeir.refile(id, old, now, region -> List.of(region.heir()));
    byHome.refile(id, old, now, region -> Stream.ofNullable(region.home()).toList());
    byDisk.refile(id, old, now, region -> region.contents().disks());
    byReplayedLease.refile(id, old, now, Regions::replayedLeases);
    if (old != null && now != null && old.lease() == now.lease()) {
      return;
    }
    if (old != null) {
      recount(old.lease(), () -> byOwner.remove(old.lease(), id));
    }
    if (old != null && old.lease() != Tenure.NO_OWNER) {
      ownersByGroup.remove(old.group(), old.lease());
      ownersByDatabase.remove(old.databaseId(), old.lease());
    }
    if (now != null) {
      recount(now.lease(), () -> byOwner.add(now.lease(), id));
    }
    if (now != null && now.lease() != Tenure.NO_OWNER) {
      ownersByGroup.add(now.group(), now.lease());
      ownersByDatabase.add(now.databaseId(), now.lease());
    }
  }

  private static List<Long> replayedLeases(Region region) {
    List<Span> spans = region.contents().replay();
    return spans.isEmpty() ? List.of() : spans.stream().map(Span::lease).toList();
  }

  private void recount(long lease, Runnable change) {
    boolean live = liveOwners.remove(new Owner(countOwnedBy(lease), lease));
    change.run();
    setLive(lease, live);
  }

  private List<Region> resolve(Collection<Long> ids) {
    return ids.stream().map(this::get).toList();
  }
}
