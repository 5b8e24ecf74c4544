package io.tallow.check.faults;

import java.time.Duration;
import java.util.List;

/**
 * Faults that overlap. A round begins on a healthy cluster and empties or rolls back the disks of
 * at most one host, which keeps the schedule within the fault model.
 */
public record Round(List<Strike> strikes) {
  /** Whom a fault strikes. */
  public enum Target {
    BUSIEST_STORAGE,
    STORAGE,
    DISK,
    LEADER,
    COORDINATOR,
    GATEWAY,
    HOST,
    LEADER_HOST,
    /** The other nodes on the leader's host. */
    BESIDE_LEADER,
    ALL_COORDINATORS
  }

  /**
   * One fault.
   *
   * @param pick chooses among the nodes or hosts that fit the target
   */
  public record Strike(FaultKind kind, Target target, int pick, Duration delay, Duration length) {}

  /** Whether some fault may end before any time-out fires. */
  boolean isBrief() {
    return strikes.stream().anyMatch(strike -> strike.length().toSeconds() < 2);
  }
}
