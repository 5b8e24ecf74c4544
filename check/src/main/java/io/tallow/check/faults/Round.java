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
    ALL_COORDINATORS
  }

  /**
   * One fault.
   *
   * @param pick chooses among the nodes or hosts that fit the target
   */
  public record Strike(FaultKind kind, Target target, int pick, Duration delay, Duration length) {}

  /** A lone fault that is not a brief one stays in force until service resumes in spite of it. */
  public boolean testsRecoveryLimit() {
    return strikes.size() == 1 && strikes.getFirst().length().toSeconds() >= 2;
  }
}
