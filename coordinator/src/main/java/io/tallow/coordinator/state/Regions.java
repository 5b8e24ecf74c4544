package io.tallow.coordinator.state;

import io.tallow.procedure.Charges;
import io.tallow.wire.CatalogBytes;
import io.tallow.wire.Placement;
import java.util.AbstractCollection;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** All regions, and the ways to look them up. */
public final class Regions {

  private record Owner(int regions, long lease) {}

  private record Standing(long lease, Tenure.Stage stage) {}

  /** The indexes refer to this, so listing needs no look-ups and most changes touch no index. */
  private static final class Slot {
    Region region;

    /** The last that was sent to an owner, and how often disk nodes had changed by then. */
    @Nullable Placement placement;

    int diskChanges;

    Slot(Region region) {
      this.region = region;
    }

    Region region() {
      return region;
    }
  }

  private final IdTable<Slot> byId = new IdTable<>();
  private final IdMap<Slot> inOrder = new IdMap<>();
  private final IdIndex<Long, Slot> byTable = new IdIndex<>();
  private final IdIndex<Long, Slot> byOwner = new IdIndex<>();
  private final IdIndex<Long, Slot> openingByOwner = new IdIndex<>();
  private final IdIndex<Long, Slot> bySuccessor = new IdIndex<>();
  private final IdIndex<Long, Slot> byHeir = new IdIndex<>();
  private final IdIndex<Long, Slot> byReplayedLease = new IdIndex<>();
  private final IdIndex<String, Slot> byHome = new IdIndex<>();
  private final IdIndex<String, Slot> byDisk = new IdIndex<>();
  private final IdIndex<Integer, Slot> byDiskCount = new IdIndex<>();

  private final OwnerIndex<Region.Group> ownersByGroup = new OwnerIndex<>();
  private final OwnerIndex<Long> ownersByDatabase = new OwnerIndex<>();
  private final IdIndex<Long, Slot> unconfirmedByTable = new IdIndex<>();
  private final Map<Long, List<TableShare>> sharesByTable = new HashMap<>();
  private final Map<Standing, Integer> visible = new HashMap<>();
  private final Map<String, PlacedRegions> onDisks = new HashMap<>();
  private final IdMap<Slot> tried = new IdMap<>();

  private final NavigableSet<Owner> liveOwners =
      new TreeSet<>(Comparator.comparingInt(Owner::regions).thenComparingLong(Owner::lease));

  private final Charges<Long> charges;
  private LongConsumer onRefiled = _ -> {};

  Regions(Charges<Long> charges) {
    this.charges = charges;
  }

  /**
   * Tells the listener of each region that is added or removed, or whose owner or disks may have
   * changed.
   */
  public void whenRefiled(LongConsumer listener) {
    onRefiled = onRefiled.andThen(listener);
  }

  public @Nullable Region find(long id) {
    Slot slot = byId.get(id);
    return slot == null ? null : slot.region;
  }

  public Region get(long id) {
    return Objects.requireNonNull(find(id), "no such region");
  }

  /** Those of the ids that still exist. */
  public List<Region> findAll(List<Long> ids) {
    return ids.stream().filter(id -> find(id) != null).map(this::get).toList();
  }

  /** A view, so its size costs nothing. */
  public Collection<Region> all() {
    return new AbstractCollection<>() {
      @Override
      public Iterator<Region> iterator() {
        return inOrder.stream().map(Slot::region).iterator();
      }

      @Override
      public Object[] toArray() {
        return inOrder.list(Slot::region).toArray();
      }

      @Override
      public int size() {
        return inOrder.size();
      }
    };
  }

  public long[] ids() {
    return inOrder.ids();
  }

  public int countOwned() {
    return inOrder.size() - countOwnedBy(Tenure.NO_OWNER);
  }

  /** Hidden ones included. */
  public List<Region> ofTable(long tableId) {
    return byTable.list(tableId, Slot::region);
  }

  public int countOfTable(long tableId) {
    return byTable.count(tableId);
  }

  public int countOwnedOfDatabase(long databaseId) {
    return ownersByDatabase.count(databaseId);
  }

  public List<Region> ownedBy(long lease) {
    return byOwner.list(lease, Slot::region);
  }

  /** The regions that a lease gets once they are released. It may be serving them already (S8). */
  public List<Region> promisedTo(long lease) {
    return bySuccessor.list(lease, Slot::region);
  }

  public int countOwnedBy(long lease) {
    return byOwner.count(lease);
  }

  public int countVisible(long lease, Tenure.Stage stage) {
    return visible.getOrDefault(new Standing(lease, stage), 0);
  }

  /** The leases that are named as heirs, in order. 0 stands for none. */
  public List<Long> heirs() {
    return byHeir.keys().stream().sorted().toList();
  }

  public List<Region> leftTo(long heir) {
    return byHeir.list(heir, Slot::region);
  }

  /** The same without a copy. The state must not change until the stream has ended. */
  public Stream<Region> streamLeftTo(long heir) {
    return byHeir.stream(heir).map(Slot::region);
  }

  public int countLeftTo(long heir) {
    return byHeir.count(heir);
  }

  /** The nodes from which failovers have taken regions that are not yet back, in order. */
  public List<String> homes() {
    return byHome.keys().stream().sorted().toList();
  }

  public List<Region> awayFrom(String home) {
    return byHome.list(home, Slot::region);
  }

  /** The live leases, those with the fewest regions first. */
  public Iterator<Long> ownersEmptiestFirst() {
    return liveOwners.stream().map(Owner::lease).iterator();
  }

  /** The live leases that have no regions. */
  public Stream<Long> ownersOfNothing() {
    return liveOwners.stream().takeWhile(owner -> owner.regions() == 0).map(Owner::lease);
  }

  public int countOwners() {
    return liveOwners.size();
  }

  /** Those that still need part of a lease's log, having left it. */
  public List<Region> replaying(long lease) {
    return byReplayedLease.list(lease, Slot::region);
  }

  /** Hidden ones included. */
  public List<Region> placedOn(String disk) {
    return byDisk.list(disk, Slot::region);
  }

  /** It is kept up from then on, since each disk node asks again and again. */
  public PlacedRegions onDisk(String disk) {
    return onDisks.computeIfAbsent(disk, _ -> new PlacedRegions(placedOn(disk)));
  }

  public int countPlacedOn(String disk) {
    return byDisk.count(disk);
  }

  /** Those that are placed on more disks than this, or on fewer. */
  public List<Region> notPlacedOn(int disks) {
    return byDiskCount.keys().stream()
        .filter(count -> count != disks)
        .sorted()
        .flatMap(byDiskCount::stream)
        .map(Slot::region)
        .toList();
  }

  /** Those with a flush or a compaction that was tried and has not committed. */
  public List<Region> tried() {
    return tried.list(Slot::region);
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
    return unconfirmedByTable.keys().stream()
        .sorted()
        .flatMap(unconfirmedByTable::stream)
        .map(Slot::region)
        .toList();
  }

  public List<Region> unconfirmedOf(long tableId) {
    return unconfirmedByTable.list(tableId, Slot::region);
  }

  /** A table's other regions, by owner. They are kept until one of them is refiled. */
  public List<TableShare> confirmedSharesOf(long tableId) {
    return unconfirmedByTable.count(tableId) == 0
        ? sharesByTable.computeIfAbsent(tableId, _ -> TableShare.of(ofTable(tableId).stream()))
        : TableShare.of(ofTable(tableId).stream().filter(region -> region.tenure().isConfirmed()));
  }

  /** Those that a lease has been given, and has yet to confirm for the first time. */
  public List<Region> openingOn(long lease) {
    return openingByOwner.list(lease, Slot::region);
  }

  /** The same for all leases, in their order. */
  public List<Region> opening() {
    return openingByOwner.keys().stream()
        .sorted()
        .flatMap(lease -> openingOn(lease).stream())
        .toList();
  }

  /**
   * Each change of a table sends all its regions' placements, which seldom differ from the last.
   */
  Placement placementOf(Region region, int diskChanges, Function<Region, Placement> afresh) {
    Slot slot = Objects.requireNonNull(byId.get(region.id()), "no such region");
    if (slot.placement == null
        || slot.diskChanges != diskChanges
        || slot.placement.version() != region.contents().placementVersion()) {
      slot.placement = afresh.apply(region);
      slot.diskChanges = diskChanges;
    }
    return slot.placement;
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
    Slot slot = byId.get(region.id());
    Region old = slot == null ? null : slot.region;
    if (slot == null) {
      slot = new Slot(region);
      byId.put(region.id(), slot);
      inOrder.put(region.id(), slot);
      charges.add(region.databaseId(), CatalogBytes.REGION);
    }
    slot.region = region;
    if (old == null || !isFiledAlike(old, region)) {
      refile(slot, old, region);
    }
    new Refiling(slot, old, region)
        .in(
            unconfirmedByTable,
            each -> each.tenure().isConfirmed() ? List.of() : List.of(each.tableId()));

    file(slot, tried, old != null && isTried(old), isTried(region));
  }

  private static void file(Slot slot, IdMap<Slot> set, boolean wasMember, boolean isMember) {
    if (isMember && !wasMember) {
      set.put(slot.region.id(), slot);
    } else if (wasMember && !isMember) {
      set.remove(slot.region.id());
    }
  }

  private static boolean isTried(Region region) {
    return region.flush() != null || region.compaction() != null;
  }

  void remove(Region region) {
    Slot slot = Objects.requireNonNull(byId.get(region.id()), "no such region");
    byId.remove(region.id());
    inOrder.remove(region.id());
    charges.add(region.databaseId(), -CatalogBytes.REGION);
    unconfirmedByTable.remove(region.tableId(), region.id());
    tried.remove(region.id());
    refile(slot, slot.region, null);
  }

  /** Most changes are orders and their confirmations, which no index is about. */
  @SuppressWarnings("ReferenceEquality") // It saves reading contents that are the same object.
  private static boolean isFiledAlike(Region old, Region now) {
    return old.lease() == now.lease()
        && old.epoch() == now.epoch()
        && isOpening(old) == isOpening(now)
        && old.tenure().stage() == now.tenure().stage()
        && old.hidden() == now.hidden()
        && old.heir() == now.heir()
        && old.tenure().successor() == now.tenure().successor()
        && old.tableId() == now.tableId()
        && Objects.equals(old.home(), now.home())
        && (old.contents() == now.contents() || isFiledAlike(old.contents(), now.contents()));
  }

  private static boolean isFiledAlike(Contents old, Contents now) {
    return old.placementVersion() == now.placementVersion()
        && Objects.equals(old.disks(), now.disks())
        && old.replay().equals(now.replay());
  }

  /** Touches only the indexes whose keys differ, since a failover changes thousands of regions. */
  private void refile(Slot slot, @Nullable Region old, @Nullable Region now) {
    long id = slot.region.id();
    if (old == null
        || now == null
        || old.lease() != now.lease()
        || old.contents().placementVersion() != now.contents().placementVersion()) {
      onRefiled.accept(id);
    }
    var change = new Refiling(slot, old, now);
    change.in(byTable, region -> List.of(region.tableId()));
    change.in(openingByOwner, region -> isOpening(region) ? List.of(region.lease()) : List.of());
    change.in(
        bySuccessor,
        region ->
            region.tenure().successor() == 0 ? List.of() : List.of(region.tenure().successor()));
    change.in(byHeir, region -> List.of(region.heir()));
    change.in(byHome, region -> region.home() == null ? List.of() : List.of(region.home()));
    change.in(byDisk, region -> region.contents().disks());
    change.in(byDiskCount, region -> List.of(region.contents().disks().size()));
    change.in(byReplayedLease, Regions::replayedLeases);
    if (old == null
        || now == null
        || old.epoch() != now.epoch()
        || old.lease() != now.lease()
        || old.tableId() != now.tableId()) {
      forgetSharesOf(old);
      forgetSharesOf(now);
    }
    refileOnDisks(old, now);
    countIfVisible(old, -1);
    countIfVisible(now, 1);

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
      recount(now.lease(), () -> byOwner.put(now.lease(), id, slot));
    }
    if (now != null && now.lease() != Tenure.NO_OWNER) {
      ownersByGroup.add(now.group(), now.lease());
      ownersByDatabase.add(now.databaseId(), now.lease());
    }
  }

  private void forgetSharesOf(@Nullable Region region) {
    if (region != null) {
      sharesByTable.remove(region.tableId());
    }
  }

  private void refileOnDisks(@Nullable Region old, @Nullable Region now) {
    if (onDisks.isEmpty()
        || (old != null
            && now != null
            && old.contents().placementVersion() == now.contents().placementVersion())) {
      return;
    }
    if (old != null) {
      keptOnDisksOf(old).forEach(placed -> placed.remove(old.id()));
    }
    if (now != null) {
      keptOnDisksOf(now).forEach(placed -> placed.add(now));
    }
  }

  private Stream<PlacedRegions> keptOnDisksOf(Region region) {
    return region.contents().disks().stream().flatMap(disk -> Stream.ofNullable(onDisks.get(disk)));
  }

  private void countIfVisible(@Nullable Region region, int step) {
    if (region != null && !region.hidden()) {
      visible.merge(
          new Standing(region.lease(), region.tenure().stage()),
          step,
          (count, _) -> count + step == 0 ? null : count + step);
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

  private static boolean isOpening(Region region) {
    return region.tenure().confirmedAt() == 0 && !region.tenure().isConfirmed();
  }

  /** Files a region under the keys of its new value in place of the old. Either may be absent. */
  private record Refiling(Slot slot, @Nullable Region old, @Nullable Region now) {
    <K> void in(IdIndex<K, Slot> index, Function<Region, List<K>> keysOf) {
      List<K> before = old == null ? List.of() : keysOf.apply(old);
      List<K> after = now == null ? List.of() : keysOf.apply(now);
      if (!before.equals(after)) {
        before.forEach(key -> index.remove(key, slot.region.id()));
        after.forEach(key -> index.put(key, slot.region.id(), slot));
      }
    }
  }
}
