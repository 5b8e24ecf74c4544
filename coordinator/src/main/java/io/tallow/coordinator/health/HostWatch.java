package io.tallow.coordinator.health;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The evidence on one host as a whole. */
final class HostWatch {
  final String name;
  final List<NodeWatch> nodes = new ArrayList<>();

  /** Its own pauses, which lengthen its own limit. */
  final Pauses habit = new Pauses(Duration.ofSeconds(30));

  /** Its late answers. When many hosts have them, it is nobody's fault. */
  final Pauses lately = new Pauses(Duration.ofSeconds(3));

  /** From when all its nodes count as silent. */
  long silentFrom = Health.NEVER;

  /**
   * Since when a late deputy has kept the leader from hearing of it. That counts against nobody,
   * and only shows that many hosts may be out of reach together.
   */
  long unreportedFrom = Long.MAX_VALUE;

  /** When one of its nodes last restarted. */
  long restartedAt = Health.NEVER;

  /** When it last had no cores to spare, until that first ended after the restart. */
  long pressedAt = Health.NEVER;

  long clockReadAt = Health.NEVER;

  /** Whether it loses large packets, and when that was last tried. */
  boolean isJammed;

  long triedAt = Health.NEVER;

  /** Whether its cores are full, or much harder to get than other hosts'. */
  boolean isCrowded;

  /** When it last had no cause to be called starved. */
  long fedAt;

  HostWatch(String name) {
    this.name = name;
  }

  void unreportedSince(long time) {
    unreportedFrom = Math.min(unreportedFrom, time);
  }

  @Nullable String rack() {
    return nodes.getFirst().identity.rack();
  }
}
