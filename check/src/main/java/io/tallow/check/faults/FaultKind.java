package io.tallow.check.faults;

import java.util.Locale;

/** What can be done to a node, or to all nodes of a host. */
public enum FaultKind {
  KILL,
  /** SIGTERM. */
  STOP,
  PAUSE,
  EMPTY_DISK,
  OLD_DISK,
  CLOCK_AHEAD,
  CLOCK_BEHIND,
  ISOLATE,
  /** Receives nothing from other nodes, but is still heard. */
  DEAF,
  /** Hears the other nodes, but is not heard. */
  MUTE,
  PACKET_LOSS,
  CUT_FROM_COORDINATORS,
  CUT_FROM_DISKS,
  /** Leaves only the first disk node in reach. */
  CUT_FROM_OTHER_DISKS,
  CUT_FROM_GATEWAYS,
  /** Leaves only the nodes of its own role in reach. */
  CUT_FROM_OTHER_ROLES,
  /** Cut from a random set of the other hosts, one way or both. */
  PARTIAL_CUT,
  /** A round trip takes 300 ms longer. */
  SLOW_LINK,
  /** A seventh of the processor time. */
  SLOW_PROCESS,
  /** Each sync takes 300 ms longer. */
  SLOW_DISK;

  /** Whether its victims go on working for some, or slowly. */
  public boolean isGrey() {
    return compareTo(PARTIAL_CUT) >= 0;
  }

  public boolean dropsPackets() {
    return compareTo(ISOLATE) >= 0 && compareTo(SLOW_LINK) <= 0;
  }

  public boolean shiftsClock() {
    return this == CLOCK_AHEAD || this == CLOCK_BEHIND;
  }

  public boolean losesDisk() {
    return this == EMPTY_DISK || this == OLD_DISK;
  }

  public String label() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
