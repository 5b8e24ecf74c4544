package io.tallow.coordinator.state;

import io.tallow.procedure.Charges;
import io.tallow.wire.CatalogBytes;
import io.tallow.wire.Placement;
import java.util.AbstractCollection;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** All regions, and the ways to look them up. */
public final class Regions {

  private static final int MANY_REGIONS = 10_000;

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

  private final OwnerRanking liveOwners = new OwnerRanking(byOwner::count);

  /** The indexes that only some changes can concern. */
  private final List<Filing<?>> filings =
      List.of(
          new Filing<>(byTable, region -> List.of(region.tableId())),
          new Filing<>(byOwner, region -> List.of(region.lease())),
          new Filing<>(
              openingByOwner, region -> isOpening(region) ? List.of(region.lease()) : List.of()),
          new Filing<>(
              bySuccessor,
              region ->
                  region.tenure().successor() == 0
                      ? List.of()
                      : List.of(region.tenure().successor())),
          new Filing<>(byHeir, region -> List.of(region.heir())),
          new Filing<>(
              byHome, region -> region.home() == null ? List.of() : List.of(region.home())),
          new Filing<>(byDisk, region -> region.contents().disks()),
          new Filing<>(byDiskCount, region -> List.of(region.contents().disks().size())),
          new Filing<>(byReplayedLease, Regions::replayedLeases));

  private final Filing<Long> ofUnconfirmed =
      new Filing<>(
          unconfirmedByTable,
          region -> region.tenure().isConfirmed() ? List.of() : List.of(region.tableId()));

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
    return liveOwners.emptiestFirst().iterator();
  }

  /** The live leases that have no regions. */
  public Stream<Long> ownersOfNothing() {
    return liveOwners.emptiestFirst().takeWhile(lease -> countOwnedBy(lease) == 0);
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
    liveOwners.setLive(lease, live);
  }

  /** Takes the first regions. A large cluster's indexes are built side by side. */
  void load(List<Region> regions) {
    List<Slot> slots = regions.stream().map(Slot::new).toList();
    List<Consumer<Slot>> passes = new ArrayList<>();
    passes.add(this::add);
    passes.add(slot -> addOwner(ownersByGroup, slot.region.group(), slot.region));
    passes.add(slot -> addOwner(ownersByDatabase, slot.region.databaseId(), slot.region));
    passes.add(slot -> countIfVisible(slot.region, 1));
    passes.add(slot -> file(slot, tried, false, isTried(slot.region)));
    passes.add(slot -> ofUnconfirmed.change(slot, null, slot.region));
    filings.forEach(filing -> passes.add(slot -> filing.change(slot, null, slot.region)));
    (slots.size() < MANY_REGIONS ? passes.stream() : passes.parallelStream())
        .forEach(slots::forEach);
  }

  private void add(Slot slot) {
    byId.put(slot.region.id(), slot);
    inOrder.put(slot.region.id(), slot);
    charges.add(slot.region.databaseId(), CatalogBytes.REGION);
  }

  private static <K> void addOwner(OwnerIndex<K> index, K key, Region region) {
    if (region.lease() != Tenure.NO_OWNER) {
      index.add(key, region.lease());
    }
  }

  void put(Region region) {
    Slot slot = byId.get(region.id());
    Region old = slot == null ? null : slot.region;
    if (slot == null) {
      slot = new Slot(region);
      add(slot);
    }
    slot.region = region;
    if (old == null || !isFiledAlike(old, region)) {
      refile(slot, old, region);
    }
    ofUnconfirmed.change(slot, old, region);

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
    ofUnconfirmed.change(slot, slot.region, null);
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
    filings.forEach(filing -> filing.change(slot, old, now));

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
      liveOwners.countChanged(old.lease());
    }
    if (old != null && old.lease() != Tenure.NO_OWNER) {
      ownersByGroup.remove(old.group(), old.lease());
      ownersByDatabase.remove(old.databaseId(), old.lease());
    }
    if (now != null) {
      liveOwners.countChanged(now.lease());
      addOwner(ownersByGroup, now.group(), now);
      addOwner(ownersByDatabase, now.databaseId(), now);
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

  private static boolean isOpening(Region region) {
    return region.tenure().confirmedAt() == 0 && !region.tenure().isConfirmed();
  }

  private record Filing<K>(IdIndex<K, Slot> index, Function<Region, List<K>> keysOf) {
    /** Files a region under the keys of its new value in place of the old. Either may be absent. */
    void change(Slot slot, @Nullable Region old, @Nullable Region now) {

      List<K> before = old == null ? List.of() : keysOf.apply(old);
      List<K> after = now == null ? List.of() : keysOf.apply(now);
      if (!before.equals(after)) {
        before.forEach(key -> index.remove(key, slot.region.id()));
        after.forEach(key -> index.put(key, slot.region.id(), slot));
      }
    }
  }
}
