package io.tallow.simulation;

import io.tallow.wire.simulated.World;
import java.time.Duration;
import java.util.function.Supplier;

/** What must hold in every run, by name. */
enum Invariant {
  /** A query returns every write that was acknowledged, or seen, before it began (S10, S13). */
  ACKNOWLEDGED_WRITES_ARE_READ,
  /** A write that a query missed after its client was told of failure never appears (S9). */
  FAILED_WRITES_ARE_SETTLED,
  /** A query returns only values that were written there, and each row once. */
  NOTHING_IS_INVENTED,
  /** No write that began after a region's epoch was raised is stored under the old one (S8, S9). */
  ONE_WRITER,
  /** No request that began after a change committed is served under the old version (S5, S6). */
  CURRENT_SCHEMA,
  /** A query sees no row that was written under a later version than its own (S5). */
  NO_MIXED_SCHEMA,
  /** A change is in the catalog wholly, once, and exactly if its client is told so (S1). */
  ATOMIC_CHANGES,
  /** Tables and views show each statement that succeeded once, and nothing of one that failed. */
  STATEMENTS_TAKE_EFFECT_ONCE,
  /** Apart from conflicts and cancels, a statement fails exactly if it breaks a constraint. */
  RIGHT_OUTCOMES,
  /** Each table's regions cover every key exactly once. */
  REGIONS_TILE_KEYS,
  /** Epochs and versions never go back, and an epoch has one owner. */
  MONOTONIC_CATALOG,
  /** A node never goes back to an older command for a region (S2). */
  NEWEST_COMMAND_WINS,
  /**
   * A probe gives the lease that was live at its index, and a report no clock ahead (S24). A deputy
   * gives no outdated check (S6), no confirmation that no owner gave (S7), and no feed with a gap.
   */
  DEPUTIES_ONLY_PASS_ON,
  /** A coordinator relays only pings and probes. */
  COORDINATORS_CARRY_NO_ROWS,
  /**
   * A log record's stamp is committed, and no lower than any order that its writer obeyed (S25).
   */
  RECORDS_ARE_STAMPED,
  /** A backup restores what its database held at one moment while it ran (S26). */
  A_BACKUP_IS_ONE_MOMENT,
  /** Each listed moment restores, and each gap has one of the documented causes (S27). */
  THE_ARCHIVE_RESTORES_WHAT_IT_LISTS,
  /** Once a hand-over is complete, no node logs a write (S30). */
  A_HAND_OVER_LOSES_NOTHING,
  /** An alarm is resolved only after its row has gone, and in the end it matches its row (S31). */
  ALARMS_FOLLOW_ROWS,
  /** A copy of the coordinators probes none of the original's nodes, and routes to none (S17). */
  A_COPY_KEEPS_APART,

  /** Restoring a snapshot and replaying gives the state that replaying alone gives. */
  REPLICAS_AGREE,
  /** No node throws, logs an error or answers with an internal one. */
  NO_INTERNAL_ERRORS,
  /** Once faults stop, every procedure finishes, every lock is freed and every region serves. */
  EVERYTHING_FINISHES,
  /** A client whose request is sound sees only waits, and 503s with {@code Retry-After}. */
  ONLY_WAITS_AND_REFUSALS,
  /** After a fault at peak load, service becomes prompt and stays so, under the same load. */
  CALMS_DOWN,
  /** At peak load, only a node that a fault has struck loses its lease. */
  NO_NEEDLESS_FAILOVER;

  /** Keeps a run's first violation, since one thrown inside a future would be swallowed. */
  static final class Violations {
    private final World world;
    private String first;

    Violations(World world) {
      this.world = world;
    }

    void check(Invariant invariant, boolean holds, Supplier<String> evidence) {
      if (!holds && first == null) {
        first = invariant + " at " + Duration.ofNanos(world.nanoTime()) + ": " + evidence.get();
      }
    }

    void report(Invariant invariant, String evidence) {
      check(invariant, false, () -> evidence);
    }

    void throwFirst() {
      if (first != null) {
        throw new AssertionError(first);
      }
    }
  }
}
