package io.tallow.coordinator.disks;

import static io.tallow.coordinator.health.AbsentHosts.LOST_AFTER;

import io.tallow.coordinator.health.Fitness;
import io.tallow.coordinator.health.Liveness;
import io.tallow.coordinator.procedures.Context;
import io.tallow.coordinator.state.Node;
import io.tallow.coordinator.state.Region;
import io.tallow.coordinator.state.Regions;
import io.tallow.wire.DiskHealth;
import io.tallow.wire.Probe;
import io.tallow.wire.Role;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** How the disk nodes stand at one moment, as far as copies are concerned. */
final class DiskStandings {
  /** A draining node that is this silent is not coming back to hand its copies over. */
  private static final Duration DRAINING_LOST_AFTER = Duration.ofSeconds(2);

  /** A flush can wait out a shorter silence. */
  private static final Duration STAND_IN_AFTER = Duration.ofSeconds(2);

  enum Standing {
    USABLE,
    /** Silent, but not for long. */
    AWAY,
    /** It answers, but is draining, full or failing. */
    LEAVING,
    LOST
  }

  private final Map<String, Standing> standings = new HashMap<>();
  private final List<Node> usable = new ArrayList<>();
  private final Set<Integer> cellsBehind = new HashSet<>();
  private final Set<Integer> unsettledCells = new HashSet<>();

  private final Set<String> takingObjects = new HashSet<>();
  private final Set<String> whole = new HashSet<>();
  private final Set<Integer> cellsWithADrain = new HashSet<>();
  private final Set<String> awaited;
  private final Context context;

  DiskStandings(Context context) {
    this.context = context;
    Liveness liveness = context.liveness();
    Fitness fitness = context.fitness();
    List<Node> silent = new ArrayList<>();

    for (Node disk : context.state().nodes(Role.DISK)) {
      Standing standing = judge(disk, liveness);
      standings.put(disk.name(), standing);
      boolean caughtUp = standing != Standing.AWAY;
      boolean atEase = true;
      DiskHealth health = health(liveness, disk.name());
      if (disk.draining() && (health == null || health.regionFolders() > 0)) {
        cellsWithADrain.add(disk.cell());
      }
      if (standing == Standing.USABLE) {
        usable.add(disk);
        caughtUp = CatchingUp.isDone(context, disk.name(), health);
        atEase = health != null && !health.slow() && fitness.isTrusted(disk.name());
        if ((health == null || !health.slow())
            && !fitness.shouldStandAside(disk.name())
            && !fitness.holdsUpObjects(disk.name())) {
          takingObjects.add(disk.name());
          if (caughtUp) {
            whole.add(disk.name());
          }
        }
      } else if (standing != Standing.LEAVING) {
        silent.add(disk);
        if (liveness.silence(disk.name()).compareTo(STAND_IN_AFTER) < 0) {
          takingObjects.add(disk.name());
        }
      }
      if (!caughtUp) {
        cellsBehind.add(disk.cell());
      }
      if (!caughtUp || !atEase) {
        unsettledCells.add(disk.cell());
      }
    }
    // A drain ends only once every disk of its former regions has confirmed their objects.
    silent.removeIf(disk -> cellsWithADrain.contains(disk.cell()));
    awaited = StandIns.areUsed(context) ? context.absentHosts().awaitedAmong(silent) : Set.of();
    awaited.forEach(disk -> unsettledCells.add(context.state().cellOf(disk)));
  }

  static @Nullable DiskHealth health(Liveness liveness, String disk) {
    Probe.Reply reply = liveness.lastReply(disk);
    return reply == null ? null : reply.disk();
  }

  private static Standing judge(Node disk, Liveness liveness) {
    if (liveness.isUp(disk.name())) {
      return disk.draining() || !liveness.isHealthy(disk.name())
          ? Standing.LEAVING
          : Standing.USABLE;
    }
    Duration limit = disk.draining() ? DRAINING_LOST_AFTER : LOST_AFTER;
    return liveness.silence(disk.name()).compareTo(limit) < 0 ? Standing.AWAY : Standing.LOST;
  }

  /** A node that was removed is lost. */
  Standing of(String disk) {
    return standings.getOrDefault(disk, Standing.LOST);
  }

  boolean answers(String disk) {
    return of(disk) == Standing.USABLE || of(disk) == Standing.LEAVING;
  }

  /** Whether a copy on this node counts toward the wanted number. */
  boolean stays(String disk) {
    return of(disk) == Standing.USABLE || of(disk) == Standing.AWAY;
  }

  /** Whether a node that counts as lost may only be rebooting with its host. */
  boolean isAwaited(String disk) {
    return awaited.contains(disk);
  }

  boolean takesObjects(String disk) {
    return takingObjects.contains(disk);
  }

  /** Whether it takes objects, and knows of none that it lacks. */
  boolean isWhole(String disk) {
    return whole.contains(disk);
  }

  /** Whether it answers and has all its copies, though it may be leaving. */
  boolean lacksNothing(String disk) {
    return answers(disk) && CatchingUp.isDone(context, disk, health(context.liveness(), disk));
  }

  /** The bytes that it would fetch before it leaves the rest of its room to writes. */
  long roomForCopies(String disk) {
    DiskHealth health = health(context.liveness(), disk);
    return health == null ? Long.MAX_VALUE : health.freeBytes() - health.keptFreeBytes();
  }

  /**
   * The regions that may need other disks: those on a disk that takes no objects, and those with
   * stand-ins or the wrong number of copies.
   */
  Collection<Region> regionsInDoubt() {
    Regions regions = context.state().regions();
    Map<Long, Region> inDoubt = new LinkedHashMap<>();
    for (Node disk : context.state().nodes(Role.DISK)) {
      if (!takesObjects(disk.name())) {
        regions.placedOn(disk.name()).forEach(region -> inDoubt.put(region.id(), region));
      }
    }
    regions
        .notPlacedOn(context.config().copies())
        .forEach(region -> inDoubt.put(region.id(), region));
    return inDoubt.values();
  }

  boolean hasADrain() {
    return !cellsWithADrain.isEmpty();
  }

  List<Node> usable() {
    return usable;
  }

  /**
   * Whether no node of a cell is away, slow or catching up, so that there is time for balancing.
   */
  boolean isSettled(int cell) {
    return !unsettledCells.contains(cell);
  }

  /** Whether no node of a cell is away or catching up. */
  boolean isCaughtUp(int cell) {
    return !cellsBehind.contains(cell);
  }
}
