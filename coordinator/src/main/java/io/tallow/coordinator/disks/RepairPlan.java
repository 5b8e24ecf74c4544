package io.tallow.coordinator.disks;

import io.tallow.coordinator.disks.DiskStandings.Standing;
import io.tallow.coordinator.placement.DiskChooser;
import io.tallow.coordinator.placement.FailureDomains;
import io.tallow.coordinator.placement.RegionSizes;
import io.tallow.coordinator.placement.Strays;
import io.tallow.coordinator.procedures.Context;
import io.tallow.coordinator.state.Change;
import io.tallow.coordinator.state.ClusterState;
import io.tallow.coordinator.state.Lease;
import io.tallow.coordinator.state.Node;
import io.tallow.coordinator.state.Region;
import io.tallow.disk.client.Replicas;
import io.tallow.disk.upkeep.Urgency;
import io.tallow.wire.DiskHealth;
import io.tallow.wire.NodeIdentity;
import io.tallow.wire.Placement;
import io.tallow.wire.Segment;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The next batch of changes that bring regions and sealed segments back to full strength, or else
 * put copies in the right racks and cells, or else even out the disks. It only names disks; they
 * fetch what they then lack.
 *
 * <p>No plan can lose data, because a disk that is left out hands over what it has before it
 * deletes it. Plans are cautious only so that every object stays readable meanwhile. A disk that
 * answers therefore leaves only for one with room, and only if the region can spare it.
 */
final class RepairPlan {
  private static final int MOST_REGIONS = 1024;
  private static final int MOST_REGIONS_FOR_A_DISK = 128;

  /** All transfers that are under way are stored in one step of a procedure. */
  private static final int MOST_UNDER_WAY = 4 * MOST_REGIONS;

  /** A drain waits for the end of a batch, so those that are not needed are kept short. */
  private static final int MOST_RELOCATIONS_TO_A_DISK = 8;

  /** About a minute's copying. A disk that has been given less may still take one more region. */
  private static final long MOST_BYTES_FOR_A_DISK = 4L << 30;

  private static final long MOST_BYTES_RELOCATED_TO_A_DISK = 1L << 30;

  /** A region's new disk, and a former one that can still serve as a source. */
  record Transfer(long regionId, String target, @Nullable String former) {}

  private final ClusterState state;
  private final FailureDomains domains;
  private final int copies;
  private final int fewestCopies;
  private final DiskStandings disks;
  private final RoomyDisks targets;
  private final List<Transfer> underWay;
  private final Map<Long, List<Transfer>> underWayByRegion;
  private final List<Change> changes = new ArrayList<>();
  private final Set<Long> planned = new HashSet<>();
  private final List<Transfer> transfers = new ArrayList<>();
  private final Map<String, Arrivals> arrivals = new HashMap<>();
  private final RegionSizes sizes;

  /** What one disk has been given to fetch. */
  private record Arrivals(int regions, long bytes) {
    static final Arrivals NONE = new Arrivals(0, 0);
  }

  private RepairPlan(Context context, List<Transfer> underWay) {
    this.underWay = underWay;
    underWayByRegion = underWay.stream().collect(Collectors.groupingBy(Transfer::regionId));
    state = context.state();
    sizes = context.sizes();
    domains = context.domains();
    copies = context.config().copies();
    fewestCopies = context.config().fewestCopies();
    disks = new DiskStandings(context);
    targets = new RoomyDisks(context, disks, disk -> disks.of(disk.name()) == Standing.USABLE);
    state.leases().all().forEach(this::strengthenLog);
    strengthenTheWeakest();
  }

  static RepairPlan first(Context context) {
    var plan = new RepairPlan(context, List.of());
    plan.tidy(context);
    return plan;
  }

  /** Adds repairs anywhere, and tidies the cells that have no transfer under way. */
  static RepairPlan besides(Context context, List<Transfer> underWay) {
    var plan = new RepairPlan(context, underWay);
    // A drain waits for the end of the batch, which must therefore not be drawn out.
    if (!plan.disks.hasADrain() && underWay.size() < MOST_REGIONS) {
      plan.tidy(context);
    }
    return plan;
  }

  private void tidy(Context context) {
    context.strays().catchUp();
    findRoom(context);
    relocate(context.strays().crowded(), this::thinOut);
    // With one copy, a region's objects would be unreadable while they move.
    if (context.config().autoBalance() && copies > 1) {
      relocate(context.strays().distant(), region -> bringNear(region, context.strays()));
      balance(context);
    }
  }

  List<Change> changes() {
    return changes;
  }

  /** The new ones and those under way, the most urgent first. */
  List<Transfer> transfers() {
    return Stream.concat(underWay.stream(), transfers.stream())
        .collect(Collectors.groupingBy(this::urgency, TreeMap::new, Collectors.toList()))
        .values()
        .stream()
        .flatMap(List::stream)
        .toList();
  }

  /** A region waits only for transfers that are at least as urgent as its own. */
  private void strengthenTheWeakest() {
    disks.regionsInDoubt().stream()
        .filter(region -> isShort(regularDisks(region)))
        .collect(Collectors.groupingBy(this::urgency, TreeMap::new, Collectors.toList()))
        .forEach((urgency, regions) -> {
          List<Transfer> ahead = new ArrayList<>(transfers);
          underWay.stream()
              .filter(other -> urgency(other).compareTo(urgency) <= 0)
              .forEach(ahead::add);
          arrivals.clear();
          ahead.forEach(this::countArrival);
          int most = Math.min(MOST_REGIONS, transfers.size() + MOST_UNDER_WAY - ahead.size());
          regions.stream().takeWhile(_ -> transfers.size() < most).forEach(this::strengthen);
        });
  }

  private Urgency urgency(Transfer transfer) {
    Region region = state.regions().find(transfer.regionId());
    return region == null ? Urgency.MOVE : urgency(region);
  }

  /** A disk that is still fetching a region has no copy yet, but the one that it replaces may. */
  private Urgency urgency(Region region) {
    Set<String> holders = new HashSet<>(regularDisks(region));
    for (Transfer transfer : underWayByRegion.getOrDefault(region.id(), List.of())) {
      holders.remove(transfer.target());
      Stream.ofNullable(transfer.former()).forEach(holders::add);
    }
    return Urgency.withCopies(
        holders.stream().filter(disk -> disks.of(disk) != Standing.LOST).count());
  }

  private static List<String> regularDisks(Region region) {
    return Placement.regular(region.contents().disks());
  }

  private boolean isUrgent(List<String> names) {
    return names.stream().filter(name -> disks.of(name) != Standing.LOST).count() < 2;
  }

  /** After the number of copies was lowered, a region can have enough and still hold up a drain. */
  private boolean isShort(List<String> names) {
    int staying = 0;
    for (String name : names) {
      if (disks.stays(name) || (disks.isAwaited(name) && !isUrgent(names))) {
        staying++;
      } else if (state.node(name).draining()) {
        return true;
      }
    }
    return staying < copies;
  }

  /** A segment only gains replicas. It is soon trimmed, and till then a lost one may return. */
  private void strengthenLog(Lease lease) {
    for (Segment segment : SealedSegments.retained(state, lease)) {
      List<NodeIdentity> staying =
          domains.oneOfEach(
              segment.replicas().stream().filter(replica -> disks.stays(replica.name())).toList());
      if (staying.size() >= copies
          || segment.replicas().stream().noneMatch(replica -> disks.answers(replica.name()))) {
        continue;
      }
      Set<NodeIdentity> replicas =
          new LinkedHashSet<>(targets.any().choose(state.cellOf(lease.node().name()), staying));
      replicas.addAll(segment.replicas());
      if (replicas.size() > segment.replicas().size()) {
        changes.add(new Change.SegmentReplicasSet(lease.id(), segment.id(), List.copyOf(replicas)));
      }
    }
  }

  /** Replaces at most one disk at a time, since each object is only known to be on two. */
  private void strengthen(Region region) {
    List<String> present = regularDisks(region);
    if (present.stream().noneMatch(disks::answers)) {
      return;
    }
    String former = weakest(present);
    if (underWayByRegion.containsKey(region.id()) && (former == null || disks.answers(former))) {
      return;
    }
    List<String> kept = present.stream().filter(name -> !name.equals(former)).toList();
    List<NodeIdentity> start = withStandIn(region, kept);
    List<NodeIdentity> found =
        targets.extend(
            kept, sizes.storedBytes(region), among -> among.choose(state.cellOf(region), start));
    if (former == null || !disks.answers(former)) {
      // Even a cramped disk fetches the objects that are down to one copy.
      found = targets.any().choose(state.cellOf(region), found);
    }
    List<String> chosen = found.stream().map(NodeIdentity::name).toList();
    List<String> added = chosen.subList(kept.size(), chosen.size());
    if (!added.isEmpty()
        && added.stream()
            .allMatch(
                disk -> takesMore(disk, region, MOST_REGIONS_FOR_A_DISK, MOST_BYTES_FOR_A_DISK))) {
      place(region, chosen, former);
    } else if (added.isEmpty()
        && former != null
        && kept.size() >= (isBeingRemoved(former) ? fewestCopies : copies)) {
      place(region, kept, null);
    }
  }

  /** A stand-in is the best replacement, since it has the latest objects already. */
  private List<NodeIdentity> withStandIn(Region region, List<String> kept) {
    List<NodeIdentity> chosen = new ArrayList<>();
    kept.forEach(name -> chosen.add(state.node(name).identity()));
    for (NodeIdentity standIn : Placement.standIns(state.placement(region).disks())) {
      if (chosen.size() < copies
          && disks.of(standIn.name()) == Standing.USABLE
          && disks.roomForCopies(standIn.name()) >= sizes.storedBytes(region)
          && domains.isApartFromAll(standIn, chosen)) {
        chosen.add(standIn);
      }
    }
    return chosen;
  }

  /** A disk that still answers leaves only while all the others do. */
  private @Nullable String weakest(List<String> present) {
    String lost = firstWith(present, Standing.LOST);
    return lost != null || !present.stream().allMatch(disks::answers)
        ? lost
        : present.stream()
            .filter(name -> disks.of(name) == Standing.LEAVING && canSpare(present, name))
            .min(Comparator.comparing(disks::lacksNothing))
            .orElse(null);
  }

  /**
   * A new disk goes last, and may never get its objects. So the others always hold all between
   * them, and one of those leaves only while a disk that stays is known to lack nothing.
   */
  private boolean canSpare(List<String> present, String disk) {
    return disk.equals(present.getLast())
        || present.stream().anyMatch(other -> !other.equals(disk) && disks.lacksNothing(other));
  }

  private @Nullable String firstWith(List<String> names, Standing standing) {
    return names.stream().filter(name -> disks.of(name) == standing).findFirst().orElse(null);
  }

  private boolean isBeingRemoved(String disk) {
    return disks.of(disk) == Standing.LOST && state.node(disk).draining();
  }

  private boolean takesMore(String disk, Region region, int mostRegions, long mostBytes) {
    Arrivals given = arrivals.getOrDefault(disk, Arrivals.NONE);
    boolean fits =
        given.bytes == 0 || given.bytes + sizes.storedBytes(region) <= disks.roomForCopies(disk);
    return fits && given.regions < mostRegions && given.bytes < mostBytes;
  }

  private void countArrival(Transfer transfer) {
    Region region = state.regions().find(transfer.regionId());
    Arrivals given = arrivals.getOrDefault(transfer.target(), Arrivals.NONE);
    long bytes = region == null ? 0 : sizes.storedBytes(region);
    arrivals.put(transfer.target(), new Arrivals(given.regions + 1, given.bytes + bytes));
  }

  private Set<Integer> busyCells() {
    return Stream.concat(underWay.stream(), transfers.stream())
        .map(transfer -> state.cellOf(transfer.target()))
        .collect(Collectors.toSet());
  }

  /** A sound disk leaves only while all of the region's answer, and none is still being filled. */
  private boolean mayRelocate(Region region) {
    return region.contents().disks().stream().allMatch(disks::answers)
        && DiskBalance.mayMove(region)
        && !underWayByRegion.containsKey(region.id())
        && !planned.contains(region.id());
  }

  /** Only a disk with twice the room takes a copy that waits for some, so that none bounces. */
  private void findRoom(Context context) {
    for (Node disk : disks.usable()) {
      DiskHealth cramped = DiskStandings.health(context.liveness(), disk.name());
      List<Long> waiting = cramped == null ? null : cramped.awaitingRoom();
      if (cramped == null || waiting == null || waiting.isEmpty()) {
        continue;
      }
      var roomy =
          new RoomyDisks(
              context,
              disks,
              other -> {
                DiskHealth health = DiskStandings.health(context.liveness(), other.name());
                return disks.of(other.name()) == Standing.USABLE
                    && disks.takesObjects(other.name())
                    && health != null
                    && health.freeBytes() / 2 > cramped.freeBytes();
              });
      relocate(
          waiting,
          region -> {
            if (region.contents().disks().contains(disk.name())) {
              replace(
                  region,
                  disk.name(),
                  roomy,
                  (among, kept) -> among.choose(state.cellOf(region), kept));
            }
          });
    }
  }

  private void relocate(Collection<Long> regionIds, Consumer<Region> cure) {
    Set<Integer> busy = busyCells();
    regionIds.stream()
        .flatMap(id -> Stream.ofNullable(state.regions().find(id)))
        .filter(region -> !busy.contains(state.cellOf(region)) && mayRelocate(region))
        .takeWhile(_ -> transfers.size() < MOST_REGIONS)
        .forEach(cure);
  }

  private void thinOut(Region region) {
    List<NodeIdentity> present = state.placement(region).disks();
    List<NodeIdentity> apart = domains.oneOfEach(present);
    present.stream()
        .filter(disk -> !apart.contains(disk) && canSpare(regularDisks(region), disk.name()))
        .findFirst()
        .ifPresent(former ->
            replace(
                region,
                former.name(),
                targets,
                (among, kept) -> among.choose(state.cellOf(region), kept)));
  }

  /** With few racks, a cell may be able to take only one of the copies outside it. */
  private void bringNear(Region region, Strays strays) {
    int cell = state.cellOf(region);
    for (String disk : region.contents().disks()) {
      if (state.cellOf(disk) != cell
          && !strays.borrowedBy(cell).contains(disk)
          && disks.isSettled(cell)
          && replace(region, disk, targets, (among, kept) -> among.chooseWithin(cell, kept))) {
        return;
      }
    }
  }

  /** Returns whether there was a disk to take the place. */
  private boolean replace(
      Region region,
      String former,
      RoomyDisks candidates,
      BiFunction<DiskChooser, List<NodeIdentity>, List<NodeIdentity>> choice) {
    List<NodeIdentity> kept = Replicas.without(state.placement(region).disks(), former);
    List<NodeIdentity> chosen =
        candidates.extend(
            region.contents().disks().stream().filter(disk -> !disk.equals(former)).toList(),
            sizes.storedBytes(region),
            among -> choice.apply(among, kept));
    if (chosen.size() == kept.size()) {
      return false;
    }
    String target = chosen.get(kept.size()).name();
    if (takesMore(target, region, MOST_RELOCATIONS_TO_A_DISK, MOST_BYTES_RELOCATED_TO_A_DISK)) {
      move(new DiskBalance.Move(region, former, target));
    }
    return true;
  }

  private void balance(Context context) {
    Set<Integer> busy = busyCells();
    Map<Integer, List<Node>> byCell =
        disks.usable().stream()
            .filter(disk -> disks.isSettled(disk.cell()) && !busy.contains(disk.cell()))
            .collect(Collectors.groupingBy(Node::cell, TreeMap::new, Collectors.toList()));
    byCell.forEach((cell, own) -> {
      List<Node> borrowed =
          context.strays().borrowedBy(cell).stream()
              .filter(disks::isWhole)
              .map(state::node)
              .toList();
      Predicate<Region> isMovable =
          region ->
              state.cellOf(region) == cell
                  && mayRelocate(region)
                  && region.contents().disks().stream().allMatch(disks::stays);
      for (DiskBalance.Move move :
          DiskBalance.moves(
              domains,
              own,
              borrowed,
              isMovable,
              (disk, region) -> disks.roomForCopies(disk.name()) >= sizes.storedBytes(region),
              context.random())) {
        if (takesMore(
            move.to(), move.region(), MOST_REGIONS_FOR_A_DISK, MOST_BYTES_RELOCATED_TO_A_DISK)) {
          move(move);
        }
      }
    });
  }

  private void move(DiskBalance.Move move) {
    List<String> placed = new ArrayList<>(move.region().contents().disks());
    placed.remove(move.from());
    placed.add(move.to());
    place(move.region(), placed, move.from());
  }

  private void place(Region region, List<String> placed, @Nullable String former) {
    planned.add(region.id());
    Stream<String> standIns =
        placed.size() < Placement.MOST_REGULAR
            ? Stream.empty()
            : Placement.standIns(region.contents().disks()).stream();
    changes.add(
        new Change.RegionPlaced(
            region.id(), Stream.concat(placed.stream(), standIns).distinct().toList()));
    for (String disk : placed) {
      if (!regularDisks(region).contains(disk)) {
        transfers.add(new Transfer(region.id(), disk, former));
        countArrival(transfers.getLast());
      }
    }
  }
}
