package io.tallow.coordinator.disks;

import io.tallow.coordinator.health.Liveness;
import io.tallow.coordinator.procedures.Context;
import io.tallow.coordinator.state.Node;
import io.tallow.wire.DiskHealth;
import io.tallow.wire.Probe;
import io.tallow.wire.Role;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** How the disk nodes stand at one moment, as far as copies are concerned. */
final class DiskStandings {
  /** Longer than a stall or a restart, which a disk makes up for by itself at far less cost. */
  static final Duration LOST_AFTER = Duration.ofSeconds(30);

  /** A draining node that is this silent is not coming back to hand its copies over. */
  private static final Duration DRAINING_LOST_AFTER = Duration.ofSeconds(2);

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

  DiskStandings(Context context) {
    Liveness liveness = context.liveness();
    for (Node disk : context.state().nodes(Role.DISK)) {
      Standing standing = judge(disk, liveness);
      standings.put(disk.name(), standing);
      boolean caughtUp = standing != Standing.AWAY;
      boolean atEase = true;
      if (standing == Standing.USABLE) {
        usable.add(disk);
        DiskHealth health = health(liveness, disk.name());
        caughtUp = health != null && health.caughtUp();
        atEase = health != null && !health.slow() && liveness.isTrusted(disk.name());
      }
      if (!caughtUp) {
        cellsBehind.add(disk.cell());
      }
      if (!caughtUp || !atEase) {
        unsettledCells.add(disk.cell());
      }
    }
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
